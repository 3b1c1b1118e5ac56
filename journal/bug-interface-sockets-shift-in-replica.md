# Screening used the wrong socket of a service that binds each interface address

- **Found by** a model tester at ef5585e7.
- **Symptom.** Each variant from a remote IPv4 client cost a restart. Version 0.4.0 blocked them.
- **Cause.** A replica lacks the interface's address, so that `socket_index` selected its `::1` socket, which refused
  the mapped peer.
- **Fix.** Later IPv6-only sockets have their own range of indices, from `kFirstIpv6SocketIndex`, and of addresses in a
  replica.
- **Cost.** An index names 24 sockets and 8 later IPv6-only ones, instead of any 32.
- **Test.** `test_missing_ipv4_socket_is_not_replaced_by_an_ipv6_socket`.
