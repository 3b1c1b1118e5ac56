# Status showed a directive that a longer ID had ended

- **Found by:** an independent model tester.
- **Symptom:** `disable-filters PREFIX` stayed listed after `enable-filters FULL_ID`.
- **Cause:** Supersession compared the prefixes in one direction only.
- **Fix:** A prefix has at least eight digits and so names one filter. A longer one covers it.
- **Test:** `test_command_without_an_effect_fails`.
