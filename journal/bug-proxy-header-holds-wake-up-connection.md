# With a PROXY header, a restart holds the server's wake-up connection again

- **Found by:** A model tester at 8c563647. A regression of 8f04d94c, whose journal entry states the limit: 8f5dee58 and 0.4.0 save the record. 0b26e6f7 fails.
- **Symptom:** A server with `service_port` and `client_address = "proxy-v1"` connects to itself at SIGTERM to interrupt `accept`. `service restart`
  kills it at `stop_timeout`, and its confirmed record is lost, in 3 of 3 runs. Without `client_address` it is saved. This breaks V1.
- **Cause:** `Supervisor::start_service` (`src/supervisor/linux/supervisor.cpp`) sets no stop query if `expects_proxy_header` is true. The connection
  is then neither redirected nor seen by `release_held_clients`, as in [the case of a shutdown client](bug-proxy-header-holds-shutdown-client.md).
- **Fix:** The same as for a shutdown client: in a restart the guard stops holding clients, and writes the header.
- **Test:** `test_stopping_service_that_expects_a_proxy_header_connects_to_the_guard` requires that the connection is accepted.
