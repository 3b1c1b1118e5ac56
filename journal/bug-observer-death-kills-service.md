# The observer's death killed every patched process

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** After a SIGKILL of the observer, Redis restarted without its acknowledged counter.
- **Cause.** Checks need a tracer, so every task had `PTRACE_O_EXITKILL`.
- **Fix.** A traced process is marked in the kernel, which holds it at its first system call without a tracer. The runtime keeps the original bytes of each window, and the next observer restores them and patches again. `PTRACE_O_EXITKILL` is set only in critical sections. See [the design](patching-without-harm.md).
- **Cost.** Two more `ptrace` calls for each trap, one more `waitid` for each event, two map updates for each child, and 2 MiB of untouched address space.
- **Test.** `tests/observer/linux/benign_runs_test.cpp`: `a_patched_process_outlives_its_observer_and_waits_for_the_next`; `tests/system/test_attached_filters.py`.
