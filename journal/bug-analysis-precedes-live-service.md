# An analysis that overtook the live service gave a false alert, or lost a true one

- **Found by** a model tester at 1a22977c (`slow_helper_hides_exploit`), and by an expected failure. Version 0.4.0 had only the false alert.
- **Symptom.** An injection behind a slow helper never gave an alert. A request that a helper was about to refuse gave a filter.
- **Cause.** The helper's `execve` starts a search, and the replica skips the helper. The missing reply then counted as
  acceptance. The missing injected call counted as a refusal, and later searches skipped that session.
- **Fix.** A crash that may depend on a helper needs the live crash. Damage without a crash needs a live reply unlike that
  of a replica whose helpers fail, and the detector awaits that reply for 5 s. An unconfirmed session stays unexamined.
- **Cost.** Such a session is replayed in each search while it is in the log.
- **Tests.** `test_request_that_awaits_a_refusal_raises_no_alert` and
  `test_exploit_that_is_analysed_while_its_helper_runs_is_proved` in `tests/system/test_proofs.py`.
