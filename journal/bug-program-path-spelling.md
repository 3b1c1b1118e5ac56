# A client's program passed the check in another spelling

- **Found by:** independent model testers at a488f1a (`client-path-passes-call-check`).
- **Symptom:** `//usr/bin/NAME` and programs under `TMPDIR` ran.
- **Cause:** Any prefix in the literals or the environment counted as the service's own, and paths were not normalised.
- **Fix:** A prefix is normalised, and must be a whole constant. A variable counts only if the service names it, and
  session variables never do.
- **Test:** `test_client_program_is_refused_in_any_spelling` in `tests/system/test_check_accuracy.py`.
