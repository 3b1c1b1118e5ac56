# A directive hid a patch in the report

- **Found by:** a model tester at dc084b05.
- **Symptom:** During `disable-filters` a report from event logs called a patched host `unprotected`, and afterwards `protected`.
- **Cause:** The report kept one state for each filter, so `filter_disabled` and `filter_enabled` replaced its retirement.
- **Fix:** It keeps `is_enabled` and `is_retired` separately.
- **Test:** `test_directive_does_not_hide_a_patch_in_the_report` in `tests/system/test_fleet_reports.py`.
