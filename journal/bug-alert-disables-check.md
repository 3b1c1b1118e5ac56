# An alert's sender could leave its bug without a check

- **Found by:** independent model testers at a488f1a (`constant_program_name_leaves_bug_uncovered`,
  `alert-naming-own-program-overloads-verifier`).
- **Symptom:** All input went to the verifier, and benign sessions timed out. Status had no warning.
- **Cause:** The trial replayed the sender's input. The check allows a program of the service itself, so it was
  discarded.
- **Fix:** The trial replays the challenge, and a check that has judged and allowed the call is kept. A lasting coverage
  gap is a warning.
- **Test:** `test_alert_that_names_a_program_of_the_service_gives_a_check` and `test_bug_without_a_check_is_a_warning`
  in `tests/system/test_check_accuracy.py`.
