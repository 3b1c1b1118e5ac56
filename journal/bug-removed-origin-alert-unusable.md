# The relayed alert of a removed host was ignored

- **Found by:** independent model testers at a488f1a (`removed_origin_loses_relayed_alert`).
- **Symptom:** After the attacked host was removed from the roster, a returning host opened without the filter.
- **Cause:** A record whose signature could not be checked was dropped, although the alert proves itself.
- **Fix:** It is checked, charged to a second account of the peer that sent it, and not relayed.
- **Cost:** A hostile peer gets one more account for its forgeries.
- **Test:** `OpeningRule.waits_for_the_alert_of_a_removed_host`.
