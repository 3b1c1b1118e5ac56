# A restored issuer signed on its old revision

- **Found by:** an independent model tester, at 96f2bbb9.
- **Symptom:** After a restore, a confirmed `issuer remove` was undone, or a member that had joined after the backup was expelled.
- **Cause:** The fleet's revision exceeded the restored host's budget of changes, and waited. Meanwhile the issuer signed other revisions with the same numbers.
- **Fix:** The issuer signs nothing while a revision waits. Its changes stay in the registry, and follow that revision.
- **Not chosen:** Accepting every revision with the issuer's own signature at once. A thief of the key would then choose that host's witnesses.
- **Cost:** Joins wait too, for up to one probation, unless the operator applies an export.
- **Test:** `test_restored_issuer_signs_nothing_before_it_has_the_fleets_revision`.
