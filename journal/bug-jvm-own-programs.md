# The filter of a JVM blocked its own programs

- **Found by** an independent model tester.
- **Symptom.** After an injection alert, a benign request that ran a shell was blocked.
- **Cause.** The check looked for program names in the constants of `jspawnhelper`, the launcher that makes every call.
- **Fix.** Such a bug gets no check. The verifier screens its input, which is slower.
- **Test.** `test_filter_of_a_jvm_allows_its_own_programs` in `tests/system/test_proofs.py`.
