# Benign input was shed without a run

Found by independent model testers at a488f1a: `half_closed_clients_shed`, `flood-sheds-benign-input-untried`, `variant_flood_fails_clients`.

**Symptom.** In a backlog, half-closed clients and those that shared an attacker's address lost their requests.

**Cause.** The guard shed input that no replica had run.

**Fix.** Untried input waits up to `hold_timeout`, unless its address has sent only exploits. Status warns of shed input and backlogs.

That still reset 40 to 91 of 500 benign sessions in `variant_flood_fails_clients`, and a few in `backlog_skips_screening`: those whose address had sent a variant first. So no address in a subnet with benign sessions is hostile while at least one in 32 attackers has had one.

**Tests.** `keeps_a_backlog_of_half_closed_clients_and_warns_of_it`, `sheds_no_untried_input_of_an_address_with_a_benign_session`, `warns_of_shed_input_and_names_the_cause`, `finds_no_hostile_address_in_subnets_that_attackers_share_with_clients`.
