# A refused request that named the helper gave a false alert

- **Found by** a model tester at 1a22977c.
- **Symptom.** `salt; check-label` gave every host a filter, although `check-label` refused it.
- **Cause.** Any live run of that program confirmed the injection.
- **Fix.** Only a run behind another command of a script confirms it.
- **Limit.** A later command of one of the service's own scripts still does.
- **Test.** `test_refused_request_that_names_the_helper_raises_no_alert` in `tests/system/test_proofs.py`.
