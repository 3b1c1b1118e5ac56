# Open: `service test` of an adopted Samba can fail under load

- **Found by:** a model, after the adoption test had been made strict again.
- **Symptom:** Two of eight runs at a load average of 50 failed. The one that was read had exceeded `cpu_limit=1000ms`.
- **Cause:** Not traced.
- **Fix:** None. The test lists shares again and requires the first `service test` of the other units to pass, but still
  retries for Samba, as in 0.4.0.
- **Test:** `test_unit_is_shown_adopted_and_restored[smbd]`, without its retry.
