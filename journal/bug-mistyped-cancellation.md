# A cancellation with a mistyped target reported success

- **Found by:** an independent model tester.
- **Symptom:** `fleet reset-mode --service frieght` succeeded, and the fleet stayed in observe mode.
- **Cause:** The check of targets skipped every cancellation, because one may end a directive whose target is gone.
- **Fix:** It is skipped only if the agent holds a directive with the same target.
- **Test:** `test_command_without_an_effect_fails`.
