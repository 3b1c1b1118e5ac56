# On Windows, some services were proxied but not verified

- **Found by:** the model that wrote the port.
- **Symptom:** A service with `tls`, further listeners or back-end stubs got no filter. The live service's further
  ports were not moved to loopback, and their `service_port` was ignored.
- **Cause:** A process had one mapped port, and replays had no TLS client and no stubs.
- **Fix:** A `PortPlan` gives each listener and stub a private port, and the network filters block the ranges between them.
  Breakpoints on `connect` and `WSAConnect` lead to the stubs, whose logic (`StubSockets`) is that of Linux. Replicas get the
  throwaway TLS pair, which is no part of the build ID.
- **Untested:** Wine enforces neither the filters nor the package identity of a stub's listener.
- **Open:** `ConnectEx` reaches no stub. A service's child processes are not monitored, `max_scratch_bytes` is not enforced,
  and a burst of held datagrams can overflow a service.
- **Test:** `test_service_with_a_back_end_stub_can_be_verified`, `test_overflow_that_only_a_stub_accepts_gives_no_alert`,
  `test_overflow_behind_a_second_port_is_proved` and `test_hosts_with_their_own_tls_keys_share_a_proof`.
