# Verdicts outlived their build or replica

- **Found by:** independent model testers at a488f1a (`upgraded_host_drops_known_alert`,
  `upgraded_host_skips_witness_variants`, `repaired_replica_never_rechecks`).
- **Symptom:** After an update, or a reload that repaired the replica, the host never got a filter that its peers had.
- **Cause:** A proof on any build made an alert a duplicate, and a claim of an old build counted as caught up. Only a
  build change discarded refutations.
- **Fix:** `VerdictTable` keys proofs by build. `GapFinder` compares every listed variant of an old build's claims.
  `Node::handle_replica_change` discards failures and their penalties, and fetches again.
- **Cost:** After an update a service stays closed until each old alert that peers list is checked on the new build. A
  reload that restarts the replicas rechecks what they had refuted, without closing.
- **Test:** `OpeningRule.new_build_checks_every_variant_of_a_bug_that_the_old_build_proved`,
  `Delivery.repaired_replicas_check_what_they_refuted`.
