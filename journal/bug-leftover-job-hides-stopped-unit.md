# Open: `service restart` reports success for a stopped unit with a leftover job

- **Found by** a model tester at 5910628f. Version 0.4.0 also reports success.
- **Symptom.** With `KillMode=process`, the command exits with 0, and nothing starts.
- **Cause.** The supervisor that only traces the job is still connected, and takes the request.
- **Fix.** None was attempted.
- **Expected failure.** The scenario `leftover_job_hides_stopped_unit` in `tests/known_bugs`.
