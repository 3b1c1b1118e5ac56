# A report called a host patched after a rollback

- **Found by:** a model tester at dc084b05.
- **Symptom:** After two vulnerable builds, a patched one and a rollback to the first, both kinds of report said `patched`.
- **Cause:** The patch retired only the second build's filter, and a rollback logged `filter_restored` only for a retired one.
  The retirement stayed the bug's latest event. Likewise, a return to a patched build logged no retirement.
- **Fix:** The agent logs the state of its filters whenever a service reports its build. A fleet answer marks the running
  build's filters with `overrides_retirement`, which older versions ignore.
- **Cost:** Up to 32 events for each start or change of build. Filters that have left the incident history get none.
- **Test:** `test_report_follows_builds_that_ran_before` in `tests/system/test_fleet_reports.py`.
