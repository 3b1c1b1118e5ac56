# Stack padding exhausted a small stack limit

- **Found by:** a model tester at 1f8ab00b. 5ab35d4c caused it.
- **Symptom:** A service that sets RLIMIT_STACK to 256 KiB and uses 192 KiB gave no alert.
- **Cause:** A replica's 96 KiB of padding counted towards the limit.
- **Fix:** The padding is added to each stack limit that a replica sets. `getrlimit` shows the sum.
- **Test:** `test_service_that_uses_most_of_its_stack_limit_gets_a_filter` in `tests/system/test_replica_equivalence.py`.
