# A reply does not always tell a helper's refusal from a hijack

- **Found by** the model that fixed [the hidden hijack](bug-helper-hides-successful-hijack.md).
- **Symptom.** An overflow that only a constant helper prevents gives a filter if the client resets its connection before the
  refusal. Version 0.4.0 has that too. By reading, so does a refusal that takes over 5 s, and a hijack without a live crash gives
  no alert if it sends a reply or if a refusal sends none.
- **Cause.** The reply is the only evidence of the live helper's result.
- **Fix.** A helper that [really runs](bug-helper-result-is-guessed.md) refutes the proof, whatever the reply.
- **Open** for any other helper, like [the alert of a hostile host](bug-helper-reads-fixed-file.md). Requiring a live crash was tried, and hid every
  successful hijack behind a helper, which is worse. A fix needs the live helper's exit status.
- **Test.** `test_reset_before_a_refusal_raises_no_alert` in `tests/system/test_helper_proofs.py`.
