# A service is unreachable after a rebind to a dual-stack socket

- **Found by** a model tester at b314f41. The test of the fix showed the same for every UDP rebind.
- **Symptom.** After a reload from 127.0.0.1 to `::`, no client got an answer.
- **Cause.** Routes existed only for requested IPv4 addresses of TCP sockets, so the guard kept using the closed socket.
- **Fix.** A dual-stack `::` is the route of last preference, and with a transparent IPv6 listener it always gets both
  families. When all UDP sockets of a port are closed, the next one gets the back end's address.
  UDP sockets have routes too, and a flow follows a change of them, so the new socket may be bound before the old one closes.
- **Test.** `test_clients_follow_a_rebind`, `test_clients_of_both_families_follow_a_rebind_to_a_dual_stack_socket`,
  `test_clients_follow_a_socket_that_was_bound_before_the_first_closed`.
