# A service whose workers lock their memory got no execution filter

- **Found by:** A model tester at 48b65cd6. 0b26e6f7 and 0.4.0 have it too; 020c690b does not cover it.
- **Symptom:** If a forked worker called `mlockall` and checked the result, the bug stayed uncovered (F10):
  `its checks did not stop the exploit in a replica`. Status warned, and screening still blocked variants.
- **Cause:** Only `compile_live_policy` traced `mlockall`. In a replica that had checks, the call failed because of their
  tables, so the worker exited before it reached a check.
- **Fix:** The replica's policy traces the call too, so `repeat_memory_lock` applies there.
- **Test:** `test_worker_that_locks_its_memory_is_checked` in `tests/system/test_check_accuracy.py`.
