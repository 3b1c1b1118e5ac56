# A library that each worker extracts got no check

- **Found by:** a model tester at dc084b05.
- **Symptom:** With four workers, one bug got 2 to 4 filters, nearly all uncovered.
- **Cause:** `CopiedModules` read the mappings of only the first and last task.
- **Fix:** It reads those of each process.
- **Test:** `test_library_that_each_worker_extracts_is_checked` in `tests/system/test_replica_equivalence.py`.
