# A stop never ends if the start script starts its server again

- **Found by** a model tester at 1a22977. A regression against 0.4.0.
- **Symptom.** After `service restart` the service stayed down.
- **Cause.** Each new server had had no SIGTERM, and got its own `stop_timeout`.
- **Fix.** A run gets that extension once.
- **Test.** `test_stop_ends_although_the_wrapper_starts_its_server_again`.
