# Open: a library that is extracted under a random name gets no check

- **Found by:** independent model testers at a488f1a (`extracted_library_not_protected`).
- **Symptom:** Each host has its own build and filter ID, and the bug is uncovered. Screening and the verifier still
  stop variants.
- **Cause:** Code locations and the build ID contain the file's name, which differs in each run.
- **Fix:** Only the reason in status, which wrongly blamed call frame information. Naming modules by content would
  change every stored ID, and was not attempted.
- **Test:** `test_library_with_a_random_name_is_checked` in `tests/system/test_check_gaps.py`, an expected failure.
