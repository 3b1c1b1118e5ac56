# A service that locks its memory got no checks

- **Found by** a model tester at b4f594eb.
- **Symptom.** After `mlockall(MCL_CURRENT | MCL_FUTURE)` without `CAP_IPC_LOCK`, the bug stayed uncovered: `cannot map length=33787904`.
  While reproducing it: a service that makes this call after `listen` got `ENOMEM` at each restart once it had a filter.
- **Cause.** The sparse tables of the checks take 32 MiB of address space, which counted towards the 8 MiB of `RLIMIT_MEMLOCK`.
- **Fix.** If the mapping fails with `EAGAIN`, one page is mapped, unlocked and grown with `mremap`. If `mlockall` fails only because of the
  tables, the supervisor locks each other mapping and the call succeeds.
- **Cost.** The tables can be swapped out. A service with `CAP_IPC_LOCK` or a high limit still locks them. The fix needs one free
  page of the limit, and a seccomp filter that allows `mlock`, `munlock` and `mremap`.
- **Test.** `test_service_that_locks_its_memory_is_checked` in `tests/system/test_check_accuracy.py`.
