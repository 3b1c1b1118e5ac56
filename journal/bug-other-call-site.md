# A variant used another call of the overwritten pointer

- **Found by:** independent model testers at a488f1a (`second-call-site-reaches-marker`).
- **Symptom:** The marker ran, although the bug was `covered`.
- **Cause:** Only the faulting instruction had a check.
- **Fix:** Every pointer call of that function has one. If the pointer is a global, so have up to 15 other functions
  that call it. Other functions that call a pointer in the heap remain unchecked.
- **Test:** `test_pointer_is_checked_at_its_other_call_sites` in `tests/system/test_check_accuracy.py`.
