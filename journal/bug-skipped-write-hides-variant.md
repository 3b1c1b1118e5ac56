# A skipped overflow hid the next variants from screening

- **Found by:** independent model testers at a488f1a (`variants-pass-after-skipped-write`).
- **Symptom:** Nine of ten variants restarted the service.
- **Cause:** Nearby writes were skipped silently until the function's next entry, which an accept loop never makes.
- **Fix:** The end of a screening round ends the skipping.
- **Test:** `test_blocked_variant_does_not_hide_the_next_from_screening` in `tests/system/test_check_accuracy.py`.
