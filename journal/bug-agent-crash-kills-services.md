# A crash of the packaged agent killed its services

- **Found by** independent model testers at a488f1a (`agent_crash_kills_command_service`).
- **Symptom.** Redis under `command` lost 100 of 100 confirmed writes.
- **Cause.** With `KillMode=mixed`, systemd kills the whole unit once its main process has gone. Its stop timeout of
  90 s also cut a longer `stop_timeout` short.
- **Fix.** `KillMode=process` and `TimeoutStopSec=infinity`. The supervisors stop their services.
- **Cost.** A stopping service outlives its agent. Nothing ends an agent that hangs while it stops.
- **Test.** `tests/system/test_supervised_units.py`: `test_command_service_saves_after_a_crash_of_the_packaged_agent`.
