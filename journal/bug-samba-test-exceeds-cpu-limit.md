# Open: `service test` of an adopted Samba can fail under load

- **Found by:** a model, after the adoption test had been made strict again.
- **Symptom:** Two of eight runs at a load average of 50 failed. The one that was read had exceeded `cpu_limit=1000ms`.
- **Cause:** Not traced.
- **Fix:** None. A second reader rejected a silent retry, which 0.4.0's test had.
- **Test:** `test_unit_is_shown_adopted_and_restored[smbd]`. Its assertion on the first attempt is an expected failure,
  which passes on an idle machine.
