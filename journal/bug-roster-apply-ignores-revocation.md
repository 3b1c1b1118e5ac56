# `roster apply` ignored a revocation

- **Found by:** an independent model tester at 14498a48.
- **Symptom:** `issuer revoke` or `authorise --host`, signed from the export that the last `authorise` had used, printed "applied", and the former issuer stayed.
- **Cause:** Both rosters had one version and the same hosts, so the same digest. The command took the second for a repetition.
- **Fix:** It compares the grants too, and names the two ways to a higher version.
- **Test:** `test_apply_refuses_another_grant_for_the_same_version`
- **Cost and limits:** A host that has not received the first roster's grant yet cannot notice the conflict. That would need the grant in the roster's digest.
