# `service restart` of a stopped unit reports success

- **Found by** a model tester at b78bf57a.
- **Symptom.** It printed "Restarting", and did nothing.
- **Cause.** The request was dropped if no supervisor was connected.
- **Fix.** The command fails, and names the remedy.
- **Test.** `test_restart_of_a_stopped_unit_fails`.
