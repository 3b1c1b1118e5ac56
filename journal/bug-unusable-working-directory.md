# A reload accepted an unusable working directory

- **Found by:** an independent model tester at b78bf57.
- **Symptom:** The running service stopped and stayed down.
- **Cause:** The check asked only whether the path exists.
- **Fix:** It resolves `.` in that path.
- **Test:** `test_reload_refuses_an_unusable_working_directory`.
