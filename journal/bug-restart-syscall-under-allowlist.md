# An interrupted wait killed a service that has a seccomp allowlist

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** Each start after an alert ended with SIGSYS.
- **Cause.** The kernel resumes an interrupted `poll`, sleep or futex wait as `restart_syscall`, which the service never calls by itself.
- **Fix.** The tracer evaluates the task's filters. If they forbid that call, the wait restarts as itself and is ended at its deadline. The calls that complete a partial transfer are tested likewise. An observer that cannot suspend a task's filters injects nothing, and reports the filter as failed.
- **Cost.** In such a service, a wait that precedes the first filter can end late once.
- **Test.** `tests/observer/linux/benign_runs_test.cpp`: `a_wait_needs_no_restart_syscall_where_seccomp_forbids_it`.
