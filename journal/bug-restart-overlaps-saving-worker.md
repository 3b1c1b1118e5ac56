# With `KillMode=process`, a restart overlaps a saving worker

- **Found by** a model tester after 1429e763, which caused it.
- **Symptom.** The new instance loaded outdated data, and later overwrote the old worker's save.
- **Cause.** Without Tocsin the worker's listener makes the next bind fail. The next supervisor chose another private port.
- **Fix.** In that mode `$MAINPID` lasts while a listener is open. Cost: a stop can take `stop_timeout` longer.
- **Test.** `test_restart_waits_for_a_saving_worker_that_holds_the_listener`.
- **Second fix.** `ExecStop=` may be waiting for `$MAINPID`, which must then end at once. So the agent accepts the next
  supervisor only when the old listener has closed. Cost: a start can take `stop_timeout` longer too.
- **Tests.** `test_restart_with_a_stop_command_waits_for_a_worker_that_holds_the_listener`,
  `test_restart_waits_only_stop_timeout_for_a_worker_that_holds_the_listener`.
- **Third fix.** The agent's wait missed SIGKILL for `$MAINPID`, and an old supervisor that had not reconnected yet.
  `ListenerLock` replaces it: the next supervisor waits for a record lock of the old one. It needs the unified cgroup hierarchy.
- **Tests.** `test_start_after_sigkill_waits_for_a_worker_that_holds_the_listener`,
  `test_start_waits_for_the_listener_of_a_supervisor_that_has_not_reconnected`.
- **Limit.** The wait ends after `stop_timeout`.
