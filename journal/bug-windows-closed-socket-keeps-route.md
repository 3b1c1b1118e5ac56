# Windows: a closed socket kept its route

- **Found by:** A model tester at 5ed593d4. A regression of 8f4a000d.
- **Symptom:** A service probed a further port on 0.0.0.0 and then listened dual-stack. Its IPv4 clients timed out, and
  status had no warning. A probe of the first port in the other address family had the same effect.
- **Cause:** `ServiceHooks` kept the route and the endpoint of each socket that had ever listened.
- **Fix:** At each bind to a guarded port, a socket whose endpoint is free counts as closed. Routes and endpoints come from the
  open sockets. A breakpoint in `closesocket` would stop the service for each connection. Tested under Wine only.
- **Limit:** A socket that closes after the last bind keeps its route. So does a UDP socket unless its own thread binds again.
- **Test:** `test_socket_that_probed_a_port_gets_no_client` in `tests/windows/test_socket_routes.py`.
