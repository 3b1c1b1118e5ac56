# A restarted sleep hid an injection behind a due time

- **Found by:** the new test of [the minutely job](bug-minutely-job-fails-screened-requests.md), which failed in 4 of 36 runs.
- **Symptom:** A true alert was refuted if another thread of the service started programs while the exploit's thread slept.
- **Cause:** The sleeping thread was in `restart_syscall`, which has no known timeout, and so was never woken. By reading, `SIGCHLD` wakes it,
  another thread takes the signal, and the tracer sees no stop.
- **Fix:** `BlockedTaskScanner` takes such a call for the task's last one, if the stack pointer and the first arguments are the same.
- **Limit:** A call that restarts before any scan has seen it is still missed.
- **Test:** `test_job_that_catches_up_does_not_hide_the_injection_of_another_thread`, which then passed 480 of 480 runs.
