# A helper's notification stops the unit

- **Found by** an independent model tester at 257a65a.
- **Symptom.** A child's `STOPPING=1` stopped an adopted unit that had `NotifyAccess=main`.
- **Cause.** The supervisor relayed the messages of every process as its own.
- **Fix.** `adopt` and the examples record the original setting as `TOCSIN_NOTIFY_ACCESS=main`, and the relay applies
  it. Older drop-in files need that line.
- **Test.** `test_adoption_keeps_the_notify_access`.
