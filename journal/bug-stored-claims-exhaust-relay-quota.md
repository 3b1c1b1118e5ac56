# A host's stored claims delay its new alert after relays start

- **Found by:** A model tester at 0b26e6f7, from a lead of the previous round. Probably new in 0.5.0: the scenario failed in 3 of 3 runs, and held in 4 of 4 with 0.4.0.
- **Symptom:** Two of 132 hosts, in different sites, run a service with different builds. One has proved a single bug on 46 configurations. It catches a second bug 25 or 40 s after the
  fleet's start. The other host served without that filter, and without a warning, for the whole wait of 5 or 30 s. With 14 bugs on five builds, three hosts missed two new alerts for over 20 s.
  This breaks P2 and B3. overlay.md states the quota, but not that old claims spend it again.
- **Cause:** The verified log lists a claim for every build that a host ever ran. Relays keep alerts only in memory, so they fetch all of those again.
  `RelayQueue::submit_record` charged each to the origin's 32 tokens, and `needs_record` then refused the new alert. Each token returns after 30 s, and an old claim could take it.
- **Fix:** Only an origin's first record of an alert takes one of those tokens. Its further claims for that alert have a second budget of the same size.
  Other origins cannot affect either budget.
- **Cost:** A hostile origin can have 64 records relayed instead of 32, for at most 32 alerts.
- **Also tried:** The tester's scenario held after 25 and 55 s, in one run each. Both simulated cases held after 15 and 90 s, on four seeds. By reading, different stored alerts
  still count against the quota, but 40 or 80 of them delayed no new alert in the same simulation.
- **Test:** `Delivery.stored_claims_of_earlier_builds_do_not_delay_a_new_alert`. Without the fix, both of its cases failed on 5 of the seeds 0 to 5.
