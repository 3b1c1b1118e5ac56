# Windows: a further port's IPv6 socket shifted a replay's socket

- **Found by:** A model tester at 5ed593d4.
- **Symptom:** An overflow behind the port's IPv4 socket gave no alert if its first socket was IPv6.
- **Cause:** The live service reported no route for an IPv6 socket that it kept unmoved, but the replica counted that socket.
  The replica also counted later IPv6-only sockets with the others, unlike the guard.
- **Fix:** Every socket has a route, and the replica counts as the guard does. A Windows replica keeps each socket's address
  family, so the guard there also records the `socket_index` of an IPv6 back end. Tested under Wine only.
- **Test:** `test_overflow_behind_a_port_with_both_families_is_proved` in `tests/windows/test_socket_routes.py`.
