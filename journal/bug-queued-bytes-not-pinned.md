# An input filter ignored bytes that passed through a message queue

- **Found by:** independent model testers at a488f1a (`message-queue-filter-blocks-benign`).
- **Symptom:** A benign request matched the filter.
- **Cause:** The tracer listed no input for `msgsnd` and similar calls.
- **Fix:** Message queues, semaphores, epoll data, queued signals, timers and extended attributes pin their input.
  Control messages and `ioctl` arguments still do not.
- **Test:** `test_input_filter_pins_bytes_that_pass_through_a_message_queue` in `tests/system/test_check_accuracy.py`.
