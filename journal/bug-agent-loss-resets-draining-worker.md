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
- **Third fix.** With `KillMode=process`, the unit's next start still reset them, because an agent sent filters to one
  supervisor per service. It now keeps a channel to each earlier one. An update is in force once all have confirmed it, and
  their failures, crashes and hits count. Cost: one that hangs delays that by 5 s, once.
- **Tests.** `test_restart_keeps_the_connection_of_a_draining_worker`, `ReleasedSupervisorTest`. The second fix's last test
  required the reset of a worker that gets no filters. It keeps that assertion, and now starts another build.
- **Limit.** The connections are still reset if the next run has another build. The host verifies alerts only for the
  current build, so it could not protect the old worker.
