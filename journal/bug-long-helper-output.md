# A long helper output still gave a false alert

- **Found by** an independent model tester.
- **Symptom.** A service that skips the digest in the output of `sha256sum` got a filter from one benign request.
- **Cause.** Every substitute output was shorter than the digest, so the underflow repeated.
- **Fix.** One substitute has 74 bytes. An origin also drops such a proof if its live service answered and did not
  crash.
- **Open.** A hostile host can still prove it for a service that needs a longer output.
- **Test.** `test_correct_write_is_no_overflow` in `tests/system/test_proofs.py`.
