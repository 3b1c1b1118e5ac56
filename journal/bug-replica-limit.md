# A replica limit refuted an alert

- **Found by** a review; the manual listed it as a limit.
- **Symptom.** An expensive exploit could make a host look patched.
- **Cause.** Reaching a limit counted as completion.
- **Fix.** The local verdict is inconclusive. Still open: the overlay treats it as refuted, and screening passes the input.
- **Test.** `reports_the_replica_limit_for_input_that_hangs`.
