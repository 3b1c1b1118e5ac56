# A helper's random argument refuted a true alert

- **Found by** a model tester at 1a22977c.
- **Symptom.** A fifth of the hosts had no filter if the service chose one of two printers. Version 0.4.0 had them all.
- **Cause.** One repetition with an equal argument counted as proof that the input had changed it.
- **Fix.** Both scripts are repeated, up to 16 runs in total, until the argument varies for one of them.
- **Limit.** One check in 131,072 still errs, unless the helper [really runs](verdicts.md), as that of the test does.
- **Test.** `test_random_helper_argument_refutes_no_alert` in `tests/system/test_proofs.py`.
