# An oversized read into a stack buffer gave no alert

- **Found by:** a model tester at dc084b05.
- **Symptom:** A `read` of 8,192 bytes into 64 crashed the service, but no replica.
- **Cause:** A replica's stack ends at the limit of user space, and the kernel refuses a range that crosses it.
- **Fix:** Each program of a replica's start begins 96 KiB lower. A length beyond that still fails.
- **Test:** `test_oversized_read_near_the_top_of_the_stack_gives_a_filter` in
  `tests/system/test_replica_equivalence.py`.
