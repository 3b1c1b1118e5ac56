# One service kept all gates of its host closed

- **Found by:** independent model testers at a488f1a (`paused_unit_closes_other_services`,
  `late_service_closes_other_gates`).
- **Symptom:** A paused unit closed the other services without limit, and a late one for its whole catch-up.
- **Cause:** The host had one lease, which a new build revoked and an unenforced proof withheld.
- **Fix:** Each service catches up and opens separately. The guard gets a `PartialLease` beside an expired deadline, so
  a guard of 0.4.0 closes every gate as before. Status warns of a service that is closed 10 s after contact.
- **Cost:** The promise check now states P4 for each service, without the exemption for late ones. The older rule, that
  no service answers before all services have their alerts, contradicts this fix.
- **Test:** `NodeTest.late_service_catches_up_while_the_other_serves`,
  `NodeTest.unenforced_proof_closes_only_its_own_service`.
