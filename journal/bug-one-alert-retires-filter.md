# The verdict on one stored alert retired a filter that another still proved

- **Found by:** independent model testers at a488f1a (`partial_patch_ignores_stored_alert`,
  `recheck_retires_wrong_filter`).
- **Symptom:** A new build lost a filter although an alert in the host's store exploited it.
- **Cause:** Rechecks were tracked by filter and not by alert.
- **Fix:** Every stored alert without a proof on the running build gets its own verdict. A filter stays demoted until
  all of its alerts have one.
- **Test:** `test_longer_stored_alert_keeps_the_filter_after_a_partial_patch`.
