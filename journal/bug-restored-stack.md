# A restored stack counted as an overflow

- **Found by** independent model testers at a488f1a.
- **Symptom.** Benign requests to a service with continuations caused a filter.
- **Cause.** The tracer took every unexpected return as diverted.
- **Fix.** A constant return address that follows a call instruction is not diverted.
- **Test.** `test_correct_write_is_no_overflow` in `tests/system/test_proofs.py`.
