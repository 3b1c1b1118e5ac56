# A request whose type passed through the kernel was blocked

- **Found by:** independent model testers at a488f1a (`message-queue-filter-blocks-benign`).
- **Symptom:** A benign request matched the input filter, and otherwise hit the check in screening.
- **Cause:** The tracer listed no input for `msgsnd` and similar calls. Replicas also refused `msgget`, and so took the
  vulnerable path.
- **Fix:** Message queues, semaphores, epoll data, queued signals, timers, extended attributes, control messages and
  `ioctl` arguments pin their input. Replicas may use System V queues, and a sandbox with a leftover one is discarded.
- **Test:** `test_input_filter_pins_bytes_that_pass_through_the_kernel` in `tests/system/test_check_accuracy.py`.
