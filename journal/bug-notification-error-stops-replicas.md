# A service that checks the result of `READY=1` has no replica (open)

- **Found by** a model tester at 5ed593d4. Version 0.4.0 has it too.
- **Symptom.** The replicas of such a `Type=notify` service exit, so its host verifies no alert. `service test` reports the failure.
- **Cause.** Replicas inherit `NOTIFY_SOCKET`, and nothing is bound to that address in the sandbox.
- **Test.** `notification_error_stops_replicas`, an expected failure.
- **No attempt yet.** Removing the variable would break a service that requires it but ignores send errors. The sandbox would
  have to bind the address, read the socket for the replica's lifetime and close the descriptors that arrive.
