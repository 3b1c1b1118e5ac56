# A restart of the agent applied a policy that the host had refused

- **Found by:** independent model testers at 96f2bbb9 (`agent_restart_applies_refused_policy`).
- **Symptom:** A version with a misspelt unit came into force after a restart, and a running Redis was detached without a warning.
- **Cause:** The refusal held only while the service was known to run, which it is not before the observer's first report, during a restart of the unit or early in a boot.
- **Fix:** A service counts as stopped only once the agent has not seen it run for a minute. To wait for the observer's first report would have left the boot and the unit's restart open.
- **Cost:** To rename an adopted service in one version, its unit must be stopped for a minute. The policy is reviewed every 15 s while it has adoptions.
- **Test:** `test_misspelt_unit_is_refused_while_the_unit_has_not_started_yet` in `tests/system/test_fleet_recovery.py`.
