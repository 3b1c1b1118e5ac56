# `adopt --allow` has no effect in the default mode

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** A client outside the list was served. The proxy of 0.5.0 refused it.
- **Cause.** The kernel program returned before the check of `allow` unless the service was enforced.
- **Fix.** `allow` applies in both modes. The three refusals that protected against its silent end are deleted: in the conversion, the configuration and the policy.
- **Test.** `test_allow_applies_in_observe_mode`.
- **Cost.** An observed table of 0.6.0 that has `allow` starts to refuse clients.
