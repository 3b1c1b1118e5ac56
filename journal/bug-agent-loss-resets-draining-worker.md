# The loss of the agent resets the connections of a draining worker

- **Found by** a model tester at 5910628f. A regression from 1429e763.
- **Symptom.** During `systemctl stop` without an agent, a worker got ECONNRESET and did not save.
- **Cause.** After the main process's end, the supervisor reset all connections once it could get no more filters.
- **Fix.** It does not with `KillMode=control-group` or `mixed`, where systemd ends those processes.
- **Test.** `test_stop_without_the_agent_keeps_the_connection_of_a_draining_worker`.
- **Second fix,** for `KillMode=process` and units without `TOCSIN_KILL_MODE`. The supervisor reconnects, and reports its
  build again to get filters. It resets the connections only once an agent refuses it. Its socket is autobound, which
  tells the agent to prefer the unit's next supervisor.
- **Tests.** `test_agent_crash_keeps_the_connection_of_a_draining_worker`,
  `test_unit_starts_after_the_supervisor_of_a_leftover_worker_has_reconnected`.
- **Open.** With `KillMode=process`, the unit's next start still resets them, because an agent sends filters to one
  supervisor per service. No fix was attempted. Expected failure: `test_restart_keeps_the_connection_of_a_draining_worker`.
