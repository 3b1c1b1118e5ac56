# A frame that an exception had left still limited copies

- **Found by:** independent model testers at a488f1a (`stale-frame-after-exception`).
- **Symptom:** The session's next benign request was blocked.
- **Cause:** Only a return cleared the active frame.
- **Fix:** Before a helper reports a hit, the tracer confirms the frame by unwinding.
- **Test:** `test_check_accepts_correct_run_and_stops_trigger[exception.cpp]` in `tests/system/test_check_accuracy.py`.
