# After a restart, held clients get the socket of another address

- **Found by** an independent model tester.
- **Symptom.** A service accepted on its first socket before it opened the second. After a restart, 30 of 30 held
  clients of the second address reached the first socket.
- **Cause.** The run was ready at its first `accept`, when the second route was unknown, and the guard falls back to the
  first socket.
- **Fix.** A restart of an unchanged build is not ready before it has as many routes as the previous run, for at most 1
  s after its first `listen`. Until `startup_timeout`, the previous run's missing sockets are then reported as closed routes, whose
  TCP clients wait. So do [those of an unbound address](bug-unbound-address-reaches-first-socket.md), also at a first start.
- **Limit.** At a supervisor's first start, a client still reaches the first socket if `listen` names its address, or if the service has only
  loopback sockets so far. Until the next `bind`, that is the state of a service whose one socket the operator means to publish.
- **No fix is possible.** The test's service binds 127.0.0.3 only after a request. Until then it makes the same system calls, under the same
  settings, as one that never binds it. The first must hold a client of another address, and the second must serve it
  (`test_service_with_only_a_loopback_socket_gets_every_client`). Only a later `bind` tells them apart, and no timeout bounds it.
- **Test.** `test_held_client_waits_for_the_socket_of_its_address`.
- **Expected failures.** `test_client_waits_for_a_late_socket_at_the_first_start`.
