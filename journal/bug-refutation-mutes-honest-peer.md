# A refutation muted an honest peer

- **Found by:** independent model testers at a488f1a (`honest_peers_muted_host_stays_closed`,
  `honest-origin-muted-by-environment`).
- **Symptom:** A host whose environment hid a bug listed its peers as muted, and stayed closed for up to 44 s.
- **Cause:** Any refuted same-build claim counted as a lie.
- **Fix:** Only malformed messages mute. A refutation holds back the sender's checks as before, but a closed service
  gives each chosen peer eight more, and an alert that most neighbours send has a shared budget.
- **Cost:** Up to eight checks for each hostile neighbour during a closure. Forgers no longer appear in `muted_hosts`,
  only in `penalty_count`.
- **Test:** `OpeningRule.alerts_that_only_this_host_refutes_neither_mute_peers_nor_delay_opening`.
