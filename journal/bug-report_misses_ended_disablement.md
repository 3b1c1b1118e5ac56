# A report missed a disablement that ended while the agent was off

- **Found by:** a model tester at dc084b05.
- **Symptom:** A report from event logs said `unprotected`, although the filter was enforced.
- **Cause:** Only a running agent logged the end of a disablement or directive.
- **Fix:** The agent logs the state of its 32 latest filters whenever a service reports its build.
- **Test:** `test_report_follows_a_disablement_that_ended_while_the_agent_was_off` in `tests/system/test_fleet_reports.py`.
