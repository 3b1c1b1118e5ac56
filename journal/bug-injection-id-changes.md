# An upgrade gave an injection a second filter ID

- **Found by** an independent model tester.
- **Symptom.** A new host derived another ID than the upgraded ones, penalised them and missed the directive for their
  ID.
- **Cause.** Every critical call's identity had gained the calling function.
- **Fix.** It gains the caller only if another one is possible.
- **Open.** A call in a function with several callers, or whose address is taken, still has two IDs after an upgrade. So
  has any on Windows.
- **Test.** `test_function_with_one_caller_keeps_the_identity_of_version_0_4_0` in `tests/system/test_proofs.py`.
