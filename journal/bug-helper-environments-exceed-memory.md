# Helpers' environments took 23 MiB of a worker

- **Found by:** the unit tests, after e15b612.
- **Symptom:** A replay with 4,096 skipped programs exceeded its memory bound.
- **Cause:** Up to 16 MiB of their environments were kept.
- **Fix:** Environments beyond 1 MiB are kept as hashes.
- **Test:** `ReplicaLimitTest.ends_a_replay_that_makes_40960_exec_calls`.
