# Under the package, patching killed a service that has its own seccomp filter

- **Found by** independent model testers at 0c3dafc4.
- **Symptom.** The process died of SIGSYS at the first alert, and lost its state.
- **Cause.** The loader's unit gave the observer a seccomp filter, so the kernel refused `PTRACE_O_SUSPEND_SECCOMP`. The tracer ignored that error.
- **Fix.** The unit no longer has such a filter. If the suspension still fails, as in a container, nothing is injected into a process that has more filters than the init process, and the filter counts as failed.
- **Cost.** Such a process has only screening.
- **Test.** `tests/observer/linux/benign_runs_test.cpp`: `an_observer_that_cannot_suspend_seccomp_injects_nothing`.
