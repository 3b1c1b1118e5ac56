# Open: a check's trap resets the handler of a blocked SIGTRAP

- **Found by:** a model's review of the manual and the journal at a488f1a.
- **Symptom:** A service that handles SIGTRAP loses its handler once a check asks the supervisor in a thread that blocks
  the signal.
- **Cause:** The kernel unblocks a forced signal and restores its default action before the tracer sees it.
- **Fix:** None, and not attempted. The old action is gone at the stop, so the supervisor would have to trace every
  `rt_sigaction`.
- **Test:** `test_check_keeps_the_handler_of_a_blocked_sigtrap` in `tests/system/test_check_gaps.py`, an expected
  failure.
