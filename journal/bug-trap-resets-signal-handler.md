# A check's trap reset the handler of a blocked SIGTRAP

- **Found by:** a model's review of the manual and the journal at a488f1a.
- **Symptom:** A service that handles SIGTRAP lost its handler once a check asked the supervisor in a thread that blocks
  the signal.
- **Cause:** The kernel unblocks a forced signal and restores its default action before the tracer sees it.
- **Fix:** The supervisor traces each `rt_sigaction` that sets SIGTRAP, SIGILL or SIGSEGV, at the cost of one stop.
  After a check's signal, `SignalHandlerKeeper` injects the recorded action, and blocks the signal again in a process
  with one thread.
- **Open:** Without a handler, or with several threads, nothing shows whether the trapping thread had blocked the
  signal, so it stays unblocked there. A seccomp filter of the service that forbids `rt_sigaction` prevents the repair,
  and a replica does not restore a handler from its start.
- **Tests:** `test_check_keeps_the_handler_of_a_blocked_sigtrap` and `test_check_keeps_the_signal_state_of_a_worker` in
  `tests/system/test_check_accuracy.py`.
