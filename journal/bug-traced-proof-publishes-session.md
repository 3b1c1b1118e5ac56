# The alert of a traced proof held its whole session

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** An injection in UTF-16 flooded two earlier requests, with a card number and a password.
- **Cause.** Minimisation compared native runs, which show nothing for such a proof, so it was skipped.
- **Fix.** Every proof is minimised. If the original needed a trace, each trial that ends alike is traced too.
- **Cost.** A trace for each such trial, before the alert leaves. Not measured beyond the toy.
- **Test.** `tests/system/test_alert_secrets.py`: `test_traced_proof_omits_the_earlier_requests`.
