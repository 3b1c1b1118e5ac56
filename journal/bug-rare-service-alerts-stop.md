# Alerts for a rare service stopped crossing sites

- **Found by:** independent model testers at a488f1a (`rare_service_alerts_stop_crossing_sites`).
- **Symptom:** With mixed builds, only about nine alerts arrived.
- **Cause:** Relays took a ninth relayed alert as a sign of forgers, and receivers asked only for relayed claims of
  their own build.
- **Fix:** Relays count origins, not alerts, and keep repairing at a low rate beyond that. Receivers ask for every build
  of their service. A check that finds a new bug returns its token. Copies of one alert under other claims have their
  own relay budget.
- **Cost:** One hostile origin can have its quota of 32 alerts spread at the weight that its first had before.
- **Test:** `Delivery.alerts_for_a_rare_service_keep_crossing_sites`.
- **What failed:** Without the budget for copies, each receiver's own claim queued behind the next alert, and the
  thirteenth took 3.7 s.
