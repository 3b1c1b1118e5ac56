# Damage to a filter or an alert also cost the other

- **Found by:** an independent model tester.
- **Symptom:** After damage to a filter its intact alert was discarded, and a variant gained control. After damage to an
  alert its filter screened for ever on a patched build.
- **Cause:** The salvage kept only alerts with a filter. A demoted filter waited for a check of an alert that no longer
  existed, and a peer's copy was not connected with it.
- **Fix:** The salvage gives such an alert an empty filter, which is derived again. A lost alert is saved again when a
  peer sends it, and is not awaited if its bug has another one. If no host has a copy, nothing can show that the bug is
  gone, so the filter stays and status warns.
- **Test:** `test_damaged_filter_is_derived_again_from_its_alert`,
  `test_filter_with_a_damaged_alert_retires_by_a_peers_copy`.
