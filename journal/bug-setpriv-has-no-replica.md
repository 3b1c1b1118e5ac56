# A service behind `setpriv` gets no replica

- **Found by** a review; the manual listed it as a limit.
- **Symptom.** Status reports that the replica does not start. `skip_wrappers` avoids it. A shared library directory
  with a mount point has the same effect.
- **Cause.** The emulated change of user ignores retained capabilities.
- **Fix.** After `PR_SET_KEEPCAPS`, a task can still leave root's groups. The mount point was not examined.
- **Test.** `test_service_behind_setpriv_gets_a_replica`.
