# A hijack without a live crash gave no alert behind a helper

- **Found by** a model tester at 0ed5287a. Version 0.4.0 proved it.
- **Symptom.** A trigger with a valid target ran behind a constant helper, and shadow replay raised no alert.
- **Cause.** The absent live crash counted as the helper's refusal.
- **Fix.** A refusal's reply that is still missing when the session ends, or after 5 s, also confirms the hijack.
  That has [a cost](verdicts.md).
- **Test.** `test_hijack_without_a_live_crash_is_proved_behind_a_helper` in `tests/system/test_proofs.py`.
