# A serial server that runs a helper is taken for a port probe

- **Found by** a model tester at 372af4cd. A regression from 085a9381.
- **Symptom.** A server closes its listener while it serves a client, and runs a helper within 400 ms of its start.
  Status then says "the service is still starting", and later clients time out.
- **Cause.** `discard_port_probe` looked only for a listener.
- **Fix.** A service that holds a client's connection is no probe.
- **Test.** `test_server_that_runs_a_helper_without_its_listener_is_no_port_probe`.
