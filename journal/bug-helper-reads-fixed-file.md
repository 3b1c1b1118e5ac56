# A helper that reads a fixed file gave a false alert

- **Found by** an independent model tester.
- **Symptom.** A helper without arguments refused a label in a file. That request gave every host a filter.
- **Cause.** The helper seemed to get no client bytes, so its success was assumed.
- **Fix.** An origin drops a proof behind any skipped helper [unless its live service confirms it](bug-analysis-precedes-live-service.md).
- **Open.** If the helper [cannot run faithfully](bug-helper-result-is-guessed.md), as one that reads a writable file, receivers still verify such an alert from a
  hostile host, and screening can raise one. Their replicas behave exactly like those of a service whose helper succeeds, and whose bug is real.
- **Expected failure.** `test_alert_that_a_helper_with_live_data_refuses_is_refuted` in `tests/system/test_open_proof_bugs.py`.
- **Test.** `test_request_that_a_live_helper_refuses_raises_no_alert` in `tests/system/test_proofs.py`.
