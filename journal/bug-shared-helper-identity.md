# Two injections behind one helper were one bug

- **Found by** independent model testers at a488f1a.
- **Symptom.** The second bug was never flooded.
- **Cause.** The identity was only the call site in the helper.
- **Fix.** It includes the calling function.
- **Test.** `test_two_injections_behind_one_helper_are_both_flooded` in `tests/system/test_proofs.py`.
