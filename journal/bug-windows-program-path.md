# On Windows, `..\` and an appended extension hid a client's choice of program

- **Found by:** independent model testers at a488f1a (`backslash-traversal-undetected`, `program-suffix-undetected`).
- **Symptom:** The chosen program ran again and again, without an alert.
- **Cause:** The call policy knew only `/` and Unix directories. Without a tracer, the input also had to contain a
  name up to its last byte.
- **Fix:** On Windows the policy knows both separators and the system directories, and a client's part of a name may
  end before any of its last three punctuation marks.
  A challenge replaces the `..`, so on both systems the checks are then tried on the alert's own input.
- **Test:** `test_program_that_a_client_chooses_is_proved`.
