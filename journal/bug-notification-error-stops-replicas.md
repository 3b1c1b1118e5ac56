# A service that checks the result of `READY=1` has no replica

- **Found by** a model tester at 5ed593d4. Version 0.4.0 has it too.
- **Symptom.** The replicas of such a `Type=notify` service exit, so its host verifies no alert. `service test` reports the failure.
- **Cause.** Replicas inherit `NOTIFY_SOCKET`, and nothing is bound to that address in the sandbox.
- **Fix.** The sandbox's init process binds a socket in `/dev/shm` for each replica, and discards what arrives. Removing the
  variable would break a service that requires it. An abstract address would break one that takes the value for a path.
- **Limit.** A replica that sends after its own `chroot` does not find the path.
- **Test.** `test_replica_of_a_service_that_checks_its_notification_starts`,
  `DaemonTest.notifications_are_read_and_their_descriptors_closed`.
