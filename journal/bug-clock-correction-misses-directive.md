# Directives did not follow a corrected clock

- **Found by:** an independent model tester at b78bf57.
- **Symptom:** A host whose clock had been ahead kept ignoring a current directive. One that had been over a day behind
  kept a cancelled directive in force, and status hid it; 0.4.0 did not.
- **Cause:** The agent stopped reading the clock once all directives seemed expired, and saw no change when a
  cancellation stopped being premature.
- **Fix:** It reads the clock while it holds any directive, and applies them again after a step or a change of either
  kind. A clock that is set back therefore revives an expired directive, as a restart always did.
- **Test:** `test_directive_applies_once_a_fast_clock_is_corrected`,
  `test_cancellation_applies_once_a_slow_clock_is_corrected`.
