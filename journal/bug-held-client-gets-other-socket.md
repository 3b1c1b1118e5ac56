# After a restart, held clients get the socket of another address

- **Found by** an independent model tester.
- **Symptom.** A service accepted on its first socket before it opened the second. After a restart, 30 of 30 held
  clients of the second address reached the first socket.
- **Cause.** The run was ready at its first `accept`, when the second route was unknown, and the guard falls back to the
  first socket.
- **Fix.** A restart of an unchanged build is not ready before it has as many routes as the previous run, for at most 1
  s after its first `listen`. A first start, a changed build and a longer gap between the sockets remain open.
- **Test.** `test_held_client_waits_for_the_socket_of_its_address`, which is expected to fail with a gap of 3 s.
