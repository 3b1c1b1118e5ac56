# On Windows, clients of a further port reached the wrong socket or none

- **Found by:** a model tester at dc084b05.
- **Symptom:** A client of a public address reached the port's loopback-only socket. An IPv4 port served nobody if the
  first port was dual-stack.
- **Cause:** Only the first port had routes, so the guard connected to the others at the first port's address.
- **Fix:** Every port has routes, with their protocol. A socket that opens later reports its route too.
- **Test:** `test_client_of_a_further_port_reaches_its_socket` in `tests/windows/test_ports.py`.
- **Related mistakes:** A client whose destination matched none of a further port's sockets still hung, and now reaches the
  first. Replays and screening ignored `socket_index`, so a bug behind a later socket gave no alert
  (`test_overflow_behind_the_second_socket_of_a_port_is_proved_and_screened`). Tested under Wine only.
- **Later fixes:** [closed sockets](bug-windows-closed-socket-keeps-route.md) and [IPv6 sockets](bug-windows-ipv6-socket-shifts-replay.md).
