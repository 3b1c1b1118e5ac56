# The recheck after an update kept clients out

- **Found by:** independent model testers at a488f1a (`update_with_failing_replicas_stops_service`,
  `update_with_many_filters_stalls_clients`).
- **Symptom:** Requests failed until every stored alert had a verdict, and for good if replicas did not start.
- **Cause:** Every demoted filter needed the verifier, and each verdict restarted the screeners.
- **Fix:** A filter whose checks fit the new build needs no verifier, nor does a retired one while replicas fail.
  Rechecks share one update of the screeners.
- **Test:** `test_update_whose_replicas_fail`.
