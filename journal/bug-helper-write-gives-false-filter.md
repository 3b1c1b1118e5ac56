# A helper's write succeeded only in a replica

- **Found by** a model tester at 8014f472. b78bf57a does not have it.
- **Symptom.** A forged alert gave a filter for a client-named program behind `: > installed`, where the host has a directory.
- **Cause.** Any file or directory that a helper created in scratch space counted.
- **Fix.** After such a write, exit status 0 does not count, unless the entry lies directly in `/tmp`.
- **Limit.** By reading, the bug remains if the host has an entry of another type at that name in `/tmp`.
- **Test.** `test_helper_that_succeeds_only_in_replicas_proves_nothing` in `tests/system/test_helper_proofs.py`.
