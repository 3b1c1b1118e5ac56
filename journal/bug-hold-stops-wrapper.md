# A hold made `runuser` stop itself

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** After an alert and one restart, the unit stayed down at the next crash.
- **Cause.** The hold of an untraced process is a real stop, which `runuser` and `su` answer by stopping themselves.
- **Fix.** The kernel program also holds a process whose wait has reported a SIGSTOP. The tracer restarts that wait, unless someone else has stopped the child.
- **Cost.** Such a parent is seized for a moment.
- **Test.** `tests/observer/linux/benign_runs_test.cpp`: `a_parent_sees_a_real_stop_but_no_hold`.
