# A start behind a closed gate leaves a unit with a readiness query failed

- **Found by:** A model tester at 0b26e6f7. Version 0.4.0 has it too.
- **Symptom:** `ExecStartPost=` waits until the service answers on its port. A restart while the host was cut off ended at
  `TimeoutStartSec=`, which was 8 s here. After the lease had returned, the unit stayed `failed` and served nobody.
  `docs/outbreak.md` says that a closed host rejoins by itself. A boot during a WAN outage should have the same result for a unit
  without `Restart=`, which was not run.
- **Cause:** The gate holds that request like any input; `list_stop_command_sockets` in `src/supervisor/linux/stop_command.cpp`
  exempts only stop commands. `Supervisor::suspend_unit_timeouts` extends the start timeout only until the first launch.
- **Attempt:** a6c7bcf9 exempted `ExecStartPost=` from the gate, and the scenario held. It was undone because it weakens P4: such a command
  can pass on outside input, and unlike a stop, a failed start loses no data.
- **Fix:** **Open.** Extending the start timeout was not built: the supervisor does not know whether the gate is closed.
- **Test:** The scenario `closed_gate_fails_start_command` is an expected failure.
