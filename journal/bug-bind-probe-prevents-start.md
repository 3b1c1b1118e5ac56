# A TCP service that tested its port with another address never served

- **Found by** a model tester at 8197bc7. Version 0.4.0 has it too.
- **Symptom.** After a bind to 0.0.0.0, a close and a listen on 127.0.0.1, status said that the service had not started.
- **Cause.** The closed socket kept the private endpoint, and readiness requires a listener there.
- **Fix.** If all sockets of a port are closed before the first `listen`, the next one gets the endpoint, in replicas too.
- **Test.** `test_closed_bind_probe_leaves_the_endpoint_to_the_listener`, `test_socket_keeps_its_address_between_bind_and_listen`.
