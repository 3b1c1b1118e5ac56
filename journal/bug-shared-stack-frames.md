# A frame check killed coroutines that share a stack

- **Found by:** independent model testers at a488f1a (`shared-stack-coroutines`).
- **Symptom:** Two benign clients ended the process.
- **Cause:** Records were keyed by stack address, so one coroutine's replaced another's.
- **Fix:** A bounded table counts displaced records by a keyed hash. A frame that equals one is intact.
- **Test:** `test_coroutines_may_share_a_stack` in `tests/system/test_check_accuracy.py`.
