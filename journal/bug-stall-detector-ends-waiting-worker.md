# After a crash, a worker that waits for another unit counts as stalled

- **Found by** a model tester at d39afa2.
- **Symptom.** Its client was reset, or it was killed before its save.
- **Cause.** A read from a back end and a wait for a process-shared futex counted as idleness.
- **Fix.** Neither does now.
- **Test.** `test_worker_that_waits_for_another_unit_finishes_after_a_crash`.
