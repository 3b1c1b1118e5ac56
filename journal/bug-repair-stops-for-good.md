# After one repair, a host ignored that peer's digests

- **Found by:** a model tester of the last round (`repair_from_partner_stops_for_good`).
- **Symptom:** A later missed alert never arrived.
- **Cause:** An expired goal stayed in the reconciler's map and blocked its successor.
- **Fix:** A new digest replaces an expired goal.
- **Cost:** None.
- **Test:** `Delivery.alert_of_a_host_that_was_cut_off_arrives_after_each_heal`, which cuts the host off six times.
