# An overflow in a `.cold` fragment got no check

- **Found by:** independent model testers at a488f1a (`catch-handler-no-execution-filter`).
- **Symptom:** All input went to the verifier.
- **Cause:** The fragment was taken for a function.
- **Fix:** `find_function_entry` finds the function that jumps into it.
- **Test:** `test_check_accepts_correct_run_and_stops_trigger[catch_handler.cpp]` in
  `tests/system/test_check_accuracy.py`.
