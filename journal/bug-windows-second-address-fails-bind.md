# On Windows, a service that binds its port on two IPv4 addresses never starts

- **Found by** a model tester at 1a22977.
- **Symptom.** Its second `bind` failed with `WSAEADDRINUSE`.
- **Cause.** Both sockets were moved to the same private endpoint.
- **Fix.** The second gets an address of 127.1.0.0/16, and the guard gets routes, as on Linux. Tested under Wine only.
  For UDP, replays and late sockets, see [the later fix](bug-windows-further-port-routes.md).
- **Test.** `test_client_reaches_the_second_socket_of_a_port`.
