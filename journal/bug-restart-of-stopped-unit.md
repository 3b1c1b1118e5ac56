# `service restart` of a stopped unit reported success

- **Found by:** an independent model tester at b78bf57.
- **Symptom:** It printed "Restarting" and did nothing.
- **Cause:** The monitor dropped a request for which it had no supervisor.
- **Fix:** The command fails and says to start the unit.
- **Test:** `test_restart_of_a_stopped_unit_fails`.
