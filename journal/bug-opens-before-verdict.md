# A returning host opened while a missed alert had no verdict

- **Found by:** independent model testers at a488f1a (`deferred_copy_ends_catch_up`, `deferred_variant_ends_catch_up`,
  `alert_before_build_does_not_block_opening`, `patched_holder_does_not_block_opening`,
  `minority_service_opens_before_check`, `opens_while_checking_missed_alert`,
  `minority_service_opens_with_missing_filters`, `slow_alert_counts_as_forgery`).
- **Symptom:** The gate opened 2.5 to 54 s before the filter, and the held exploit reached the service.
- **Cause:** Witnesses that knew nothing formed the quorum, and the informed ones then got 0.5 s. Only first attempts at
  same-build alerts of chosen peers held the gate. A deferred alert counted as processed, and a slow one as a forgery.
- **Fix:** One rule, in `Lease::is_caught_up`: a service stays closed while a listed alert has no verdict. A closed
  service defers nothing and has no check budget until `suspects_liars()`. Pending witnesses are awaited until they
  stall. The index also lists relayed alerts by service, so other builds find them; 0.4.0 takes that group for an
  unknown build.
- **Cost:** Reopening includes every missed check. A witness that lists an alert and withholds it delays each opening by
  2.9 s, and one that trickles by 20 s; both cost 0.5 s before. Forgers can add up to 64 checks, or the four attempts of
  one hanging alert. These limits still end a wait for an honest peer that is as slow as such a liar: the two look the
  same.
- **Test:** `tests/sim/opening_rule_test.cpp`, above all `holds_at_every_opening_of_random_fleets`.
- **What failed:** Letting every verdict restart the stall timer: a slow stream of forgeries then kept withholding
  witnesses awaited for over 13 s. Progress now counts per peer.
