# Open: replicas cannot use POSIX message queues

- **Found by:** a model, while fixing `bug-queued-bytes-not-pinned.md`.
- **Symptom:** A service that dispatches through one takes another path in a replica, and screening can block a benign
  request.
- **Cause:** The replicas' seccomp policy does not list `mq_open`.
- **Fix:** None, and not attempted. A named queue outlives its replica, and the sandbox has no `mqueue` mount through
  which it could find and remove one.
- **Test:** `test_request_through_a_posix_message_queue_passes_screening` in `tests/system/test_check_gaps.py`, an
  expected failure.
