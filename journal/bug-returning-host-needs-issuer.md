# A returning host stayed closed while the issuer was down

- **Found by:** independent model testers at 96f2bbb9 (`returning_host_needs_issuer`, `returning_host_needs_the_issuer`).
- **Symptom:** Four other witnesses served, but a host that had missed their probation had no lease.
- **Cause:** It dropped the announcements of hosts that it did not know. If it had the supplement, that exceeded its budget, and its only witness, the issuer, may not confirm one.
- **Fix:** Hosts offer the supplement in introductions, which carry the sender's key, and a host without a lease or peers fetches it. If the issuer is the only witness that it knows, it trusts the signature until it has had a lease and a peer for 10 s.
  Confirmations from hosts on probation were rejected: a thief can admit those, so they prove nothing.
- **Cost:** One small datagram per host and one per site every 2 s, which 0.6.0 counts as rejected without a penalty. A thief of the issuer's key can give a host that has just started, in a fleet with one witness, a roster beyond the rate.
  That key already is this host's whole quorum, and a joining host checks no rate either.
- **Test:** `test_host_that_knows_only_the_stopped_issuer_gets_a_lease` in `tests/system/test_fleet_recovery.py`.
