# An adoption created an ordering cycle

- **Found by:** a model tester at dc084b05.
- **Symptom:** After the adoption of a unit with `Before=network.target`, systemd dropped a start job at boot.
- **Cause:** The drop-in file orders the unit after the agent, which had `After=network.target`, as did the guard.
- **Fix:** Both follow `network-pre.target` and the network managers instead. A unit that still precedes the agent, such as
  one with `Before=sysinit.target`, cannot also follow it, so `adopt` refuses that unit.
- **Tests:** `test_unit_that_precedes_the_network_target_starts_at_boot` and `test_unit_that_precedes_the_agent_is_refused` in
  `tests/system/test_adopt.py`.
