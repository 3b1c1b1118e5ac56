# A host charged its own sandbox failure to its peers

- **Found by:** independent model testers at a488f1a (`broken_service_delays_other_service`,
  `broken_service_keeps_all_gates_closed`, `unverifying_host_does_not_relay`, `broken_replica_does_not_relay`,
  `repaired_sandbox_waits_for_deferral`, `repaired_replicas_skip_alert`).
- **Symptom:** Other services got filters 35 s late or stayed closed, hosts behind the broken one got no alert, and a
  repair brought the filter a minute later or never.
- **Cause:** Each failed attempt counted against the sender and against the alert. Relaying depended only on the build.
- **Fix:** During a failure, alerts are deferred at no cost, and one is tried each second. The host omits the service
  from its Hello, so peers sign their records, and it relays them. The end of the failure releases the deferred alerts.
- **Cost:** One replica start per second while alerts wait. A closed service waits 3 s for a repair and then opens
  unprotected, with its warning: it could not refute a liar that held it closed.
- **Test:** `Delivery.host_with_a_sandbox_failure_relays_and_later_checks`,
  `OpeningRule.brief_sandbox_failure_is_awaited_and_a_lasting_one_is_not`,
  `NodeTest.sandbox_failure_of_one_service_does_not_delay_the_senders_other_alerts`.
