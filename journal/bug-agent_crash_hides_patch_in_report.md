# After an agent crash, reports missed a patch

- **Found by:** a model tester at 1f8ab00b. dc084b05 has it too.
- **Symptom:** After SIGKILL within 5 s of a filter, a patch, a rollback and a patch, reports said `protected` or `unprotected`.
- **Cause:** The incident history is saved late. Later events recreated its entry without the alert ID and the times.
- **Fix:** `filter_retired` supplies them. Its time stands in for the lost ones in that host's fleet answers.
- **Test:** `test_report_follows_builds_after_a_loss_of_the_incident_history` in `tests/system/test_fleet_reports.py`.
