# The loss of the agent resets the connections of a draining worker

- **Found by** a model tester at 5910628f. A regression from 1429e763.
- **Symptom.** During `systemctl stop` without an agent, a worker got ECONNRESET and did not save.
- **Cause.** After the main process's end, the supervisor reset all connections once it could get no more filters.
- **Fix.** It does not with `KillMode=control-group` or `mixed`, where systemd ends those processes.
- **Test.** `test_stop_without_the_agent_keeps_the_connection_of_a_draining_worker`.
- **Not covered.** The reset remains with `KillMode=process`, and without `TOCSIN_KILL_MODE`.
