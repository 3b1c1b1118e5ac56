# With a PROXY header, a restart still holds a wrapper's shutdown client

- **Found by:** A model tester at 8c563647. By reading, 8f04d94c disables 0fd77cd5 for such a service. 0b26e6f7 fails too. Version 0.4.0 saves the record.
- **Symptom:** With `service_port` and `client_address = "proxy-v1"`, `service restart` kills the server after twice `stop_timeout`, and its confirmed
  record is lost, in 3 of 3 runs. Without `client_address` it is saved. This breaks V1, and `docs/sandbox.md` says that the guard stops holding clients here.
- **Cause:** `Supervisor::start_service` (`src/supervisor/linux/supervisor.cpp`) sets no stop query if `expects_proxy_header` is true.
  `ServiceRun::handle_seccomp_stop` then never calls `redirect_self_connection`, so `release_held_clients` sees no connection.
- **Fix:** Such a connection is observed, and only not redirected.
- **Test:** `test_shutdown_client_of_a_wrapper_reaches_the_server[proxy_header]`.
