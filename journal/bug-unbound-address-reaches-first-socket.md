# A client of an address that the service did not bind reached its first socket

- **Found by** a model tester, as a lead. Reproduced at b78bf57.
- **Symptom.** With `listen = "[::]:PORT"` and sockets on 127.0.0.1 and 192.0.2.1, a remote client of 192.0.2.3 reached the loopback socket.
- **Cause.** Without a matching route the guard used the first socket.
- **Fix.** If a service with `service_port` has bound a non-loopback address, a wildcard listener has no default socket (`select_route`).
  A TCP client waits, since the socket may open later, and is reset at `hold_timeout`. Datagrams are dropped and counted.
  A service with only loopback sockets is published as before. Without `transparent`, a wildcard socket still serves both families.
- **Test.** `test_client_of_an_unbound_address_reaches_no_socket`, `test_wildcard_gets_the_clients_of_addresses_without_a_socket`.
