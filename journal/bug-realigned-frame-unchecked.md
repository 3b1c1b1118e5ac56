# An overflow of a realigned frame passed the frame check

- **Found by:** a test run of the unreleased 0.5.0.
- **Symptom:** The bug got no execution filter, because the check did not stop the exploit.
- **Cause:** The look-up of displaced records read the return slot, whose address the overflow had replaced. The fault
  abandoned the check.
- **Fix:** The tracer judges a slot that may be unmapped before the runtime reads it.
- **Test:** The `stack_realigned` cases in `tests/system/test_execution_filter_derivation.py`.
