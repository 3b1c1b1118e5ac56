# Replicas could not use POSIX message queues

- **Found by:** a model, while fixing `bug-queued-bytes-not-pinned.md`.
- **Symptom:** A service that dispatches through one took another path in a replica, and screening blocked a benign
  request.
- **Cause:** The replicas' seccomp policy did not list `mq_open`.
- **Fix:** It does. A named queue outlives its replica and cannot be listed without an `mqueue` mount, so a sandbox that
  has opened one is not reused. A replica gets one queue of the default size, or several smaller ones: a `command`
  service shares the user's quota, and replicas must not exhaust it.
- **Test:** `test_request_through_a_posix_message_queue_passes_screening` in `tests/system/test_check_accuracy.py`, and
  `ConfinementTest.next_replica_sees_nothing_that_the_previous_one_left`.
