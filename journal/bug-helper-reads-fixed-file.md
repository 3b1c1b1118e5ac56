# A helper that reads a fixed file gave a false alert

- **Found by** an independent model tester.
- **Symptom.** A helper without arguments refused a label in a file. That request gave every host a filter.
- **Cause.** The helper seemed to get no client bytes, so its success was assumed.
- **Fix.** An origin drops a proof behind any skipped helper if its live service has not run the program, or has answered without a crash.
- **Open.** Receivers still verify such an alert from a hostile host. An overflow behind the helper can still give
  one, probably when the session is analysed before the live reply is logged; that case of the test is an expected failure.
- **Test.** `test_request_that_a_live_helper_refuses_raises_no_alert` in `tests/system/test_proofs.py`.
