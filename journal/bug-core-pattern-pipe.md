# With `LimitCORE=0`, a replica could start the host's `core_pattern` program

- **Found by** a review of kernel interfaces.
- **Symptom.** By reading: a fatal signal handed the replica's memory to a root process outside.
- **Cause.** Only a limit of 1 disables the pipe, and a hard limit of 0 cannot be raised.
- **Fix.** Under that limit the tracer delivers SIGKILL instead of a signal that would dump core.
- **Open.** A second thread can remove a handler between the check and the delivery. A replica that is not dumpable would
  close this, but its tracer could not read its `/proc` entries. Stopping all threads at each delivery has not been tried.
- **Test.** `tests/platform/linux/ptrace_test.cpp` checks the signal. No test sets `core_pattern`, which is global.
