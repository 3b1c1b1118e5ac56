# A helper's `mkdir` succeeded only in a replica

- **Found by** a model tester at 8a728990. b78bf57a does not have it.
- **Symptom.** A forged alert gave a filter for a client-named program behind `mkdir installed`, which always fails on the host.
- **Cause.** A [helper's run](verdicts.md) counted although its result depended on an entry that only the host has.
- **Fix.** A helper's `mkdir` always reports `EEXIST`, and counts only if the process then exits with status 0 and no output. `O_EXCL` and locks never count.
- **Test.** `test_helper_that_succeeds_only_in_replicas_proves_nothing` in `tests/system/test_helper_proofs.py`.
