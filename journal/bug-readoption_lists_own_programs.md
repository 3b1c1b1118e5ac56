# A second adoption added Tocsin's programs to the build

- **Found by:** a model tester at dc084b05.
- **Symptom:** `adopt --undo` and `--apply` changed the build ID of a unit with `KillMode=process` and a remaining job.
- **Cause:** The job's supervisor was still in the unit, and counted as a helper of the service.
- **Fix:** `inspect_process` skips supervisors. That was part of the change that follows a handover of the main process.
- **Test:** `test_second_adoption_omits_the_supervisor_of_a_remaining_job` in `tests/system/test_adopt.py`.
