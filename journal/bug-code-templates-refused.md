# A code generator's templates counted as client data

- **Found by:** independent model testers at a488f1a (`code-generator-templates-refused`).
- **Symptom:** Every benign program was blocked.
- **Cause:** Each store of a loaded value was marked as data.
- **Fix:** A load from a table in `.rodata` that the function itself addresses is a constant. A template that arrives as
  an argument still counts as data.
- **Test:** `test_check_accepts_correct_run_and_stops_trigger[code_templates.c]` in
  `tests/system/test_check_accuracy.py`.
