# The SIGCONT that ended a hold reached `sigwait`

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** A daemon that blocks its signals exited after each start.
- **Cause.** The tracer suppressed the signal at its delivery stop, which a blocked signal never has.
- **Fix.** The SIGCONT goes to one stopped thread, and a SIGSTOP follows it. That discards the pending SIGCONT, cannot be blocked, and is suppressed.
- **Cost.** None.
- **Test.** `tests/observer/linux/benign_runs_test.cpp`: `the_end_of_a_hold_leaves_no_blocked_signal`.
