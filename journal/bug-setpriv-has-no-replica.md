# A service behind `setpriv` gets no replica (open)

- **Found by** a review; the manual listed it as a limit.
- **Symptom.** Status reports that the replica does not start. `skip_wrappers` avoids it. A shared library directory
  with a mount point has the same effect.
- **Cause.** The emulated change of user ignores retained capabilities.
- **Fix.** None was attempted.
- **Test.** `test_service_behind_setpriv_gets_a_replica` in `tests/system/test_open_proof_bugs.py` is an expected
  failure.
