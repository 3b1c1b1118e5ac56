# A restore of the issuer revived a revoked token

- **Found by:** an independent model tester at 14498a48.
- **Symptom:** After a backup, a revocation, the next roster and a restore, the token admitted hosts again.
- **Cause:** Only a missed revision of the same version voided the tokens. A revocation without removals made no revision at all.
- **Fix:** The next version voids them too if it has revisions, or was signed from one that the registry lacks. Each revocation makes a revision.
- **Test:** `next_roster_voids_the_tokens_only_of_a_backup_that_lacks_a_revocation`, `backup_that_lacks_a_revision_of_the_next_roster_has_no_valid_token`
- **Cost and limits:** One empty revision for each revocation.
