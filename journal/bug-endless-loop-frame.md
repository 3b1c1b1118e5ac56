# A frame check killed an event loop that never returns

- **Found by:** independent model testers at a488f1a (`noreturn-loop-frame-refused`).
- **Symptom:** An unattacked service was killed at its next request.
- **Cause:** The true return address was the next function's start, which was always rejected.
- **Fix:** It is valid if the preceding call can lead to the checked function. Checks that refuse the service's start or
  `probe_request` in a replica are not applied.
- **Test:** `test_check_accepts_correct_run_and_stops_trigger[endless_loop.c]` in `tests/system/test_check_accuracy.py`.
