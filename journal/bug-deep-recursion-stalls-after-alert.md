# A deep recursion in a checked function stalled

- **Found by:** a model tester at dc084b05. Version 0.4.0 has it too.
- **Symptom:** After an alert, a benign request with 10,000 frames of the checked function took 6 s.
- **Cause:** A frame whose set in the table `frames` was full got no record, so each of its checks stopped at the tracer. That table
  has 32,768 entries, and some frame sizes use few of its sets.
- **Fix:** Such a frame stores a hash of its record in `spilled_frames`, whose keys are mixed. A frame that differs from its hash goes to
  the tracer, as before. The table is separate from `displaced_frames`, where it could evict the record of a coroutine.
- **Cost:** 8 MiB more address space in a patched process, resident only after such a recursion or with `mlockall`.
- **Limit:** Beyond about 200,000 live frames in one process, sets of that table begin to fill too.
- **Test:** `test_checked_function_may_recurse_deeply` in `tests/system/test_check_accuracy.py`.
