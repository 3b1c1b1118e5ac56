# The operator's next roster undid a removal, and locked a rebuilt host out

- **Found by:** two independent model testers, at 96f2bbb9.
- **Symptom:** A host that was removed between `roster export` and `roster apply` came back as a witness. One that was rebuilt under its name lost its lease for good, because its former key had the name again.
- **Cause:** The issuer repeated the joins that followed the export, but forgot a removed key as soon as its own roster lacked it.
- **Fix:** The registry keeps a removed key with the revision of its removal, and the issuer repeats each removal above the grant's `reviewed_revision`. The registry's format is unchanged.
- **Limit:** The key is in the roster until the issuer's next revision, and another issuer knows nothing of the removal.
- **Tests:** `next_roster_undoes_only_the_removals_that_the_operator_has_seen` and `test_next_roster_keeps_a_removal_and_a_replacement_that_follow_the_export`.
