# Proofs depended on skipped helpers and stubs

- **Found by** independent model testers at a488f1a.
- **Symptom.** One request to a correct service caused a filter.
- **Cause.** A skipped helper always succeeded without output, and a stub approved every name.
- **Fix.** The proof must also hold when helpers fail or print text, and when stubs refuse client bytes. [Helpers](verdicts.md) and [back ends](verdicts.md) have exceptions for true exploits.
- **Test.** `test_alert_that_needs_a_privilege_of_replicas_is_refuted` and `test_correct_write_is_no_overflow` in `tests/system/test_proofs.py`.
