# `service restart` reports success for a stopped unit with a leftover job

- **Found by** a model tester at 5910628f. Version 0.4.0 also reports success.
- **Symptom.** With `KillMode=process`, the command exits with 0, and nothing starts.
- **Cause.** The supervisor that only traces the job is still connected, and takes the request.
- **Fix.** The agent sends no restart request to a supervisor whose `$MAINPID` has ended, and reports an error.
- **Test.** `test_service_restart_fails_for_a_stopped_unit_with_a_leftover_worker`.
