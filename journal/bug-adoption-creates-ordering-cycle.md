# An adoption created an ordering cycle

- **Found by:** a model tester at dc084b05. Version 0.4.0 has it too.
- **Symptom:** After the adoption of a unit with `Before=network.target`, systemd dropped a start job at boot.
- **Cause:** The drop-in file orders the unit after the agent, which had `After=network.target`, as did the guard.
- **Fix:** A unit that precedes the agent cannot also follow it, so `adopt` refuses that unit.
- **Open.** Such a unit cannot be adopted. Ordering the agent after named network managers instead
  [lost data at shutdown](bug-network_stops_before_command_service.md), and was undone. Without the drop-in file's
  `After=`, a `Type=notify` unit would wait for an agent that waits for it.
- **Tests:** `test_unit_that_precedes_the_agent_is_refused`, and the expected failure
  `test_unit_that_precedes_the_network_target_starts_at_boot`, in `tests/system/test_adopt.py`.
