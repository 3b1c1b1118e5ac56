# The service's own shell pipeline was refused

- **Found by:** independent model testers at a488f1a (`own-pipeline-refused`).
- **Symptom:** Every benign request was blocked.
- **Cause:** Literals came only from functions on the stack and their callees.
- **Fix:** They also come from the function or format that starts the script, and from constructors of globals.
- **Test:** `test_check_accepts_correct_run_and_stops_trigger[pipeline.c]` in `tests/system/test_check_accuracy.py`.
