# On Windows, a hijack that Control Flow Guard or a shadow stack stopped raised no alert

- **Found by:** independent model testers at a488f1a (from reading).
- **Symptom:** Each such exploit was a plain crash.
- **Cause:** Only the `__fastfail` codes of the stack cookie and the range check counted as violations.
- **Fix:** Codes 10 and 57 count too.
- **Test:** `test_fast_fail_of_a_control_flow_check_is_proved`, whose service imitates both. Wine has neither
  mechanism.
