# A host without an IPv6 socket refuted a true alert

- **Found by** a model tester at ef5585e7.
- **Symptom.** The peer lacked the origin's `::1` socket, and installed no filter for a bug behind a later IPv4 socket.
- **Cause.** `socket_index` counted both address families together.
- **Fix.** That of `bug-interface-sockets-shift-in-replica.md`.
- **Limit.** Hosts must still bind the sockets of one family in the same order.
- **Test.** `test_ipv6_socket_shifts_no_ipv4_socket_index`.
