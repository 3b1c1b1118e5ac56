# Redis got no replica if it was adopted between an upgrade and its restart

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** Status said `cannot open /proc/: Is a directory`, and the exploit crashed Redis.
- **Cause.** The unit's `ExecPaths=` mounts the program. Replacing the file detaches that mount, and `/proc` then shows `/ (deleted)` as its path.
- **Fix.** The path then comes from `AT_EXECFN`, and the mapping is recognised by its inode. A library that is mounted alone and replaced before the adoption still comes from disk.
- **Cost.** None.
- **Test.** `tests/observer/linux/observer_test.cpp`: `replica_runs_a_mounted_program_that_an_update_has_replaced`.
