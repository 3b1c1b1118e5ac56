# Datagrams went only to a host's observed address

- **Found by:** independent model testers at a488f1a (`stale_observed_address`, `port_forwarded_host_stays_closed`).
- **Symptom:** A host behind port forwarding, or back at its roster address, stayed closed.
- **Cause:** An address seen on a link replaced the roster's.
- **Fix:** Both addresses get each datagram.
- **Cost:** Duplicate datagrams for moved hosts.
- **Test:** `DatagramTest.reaches_a_host_that_has_returned_to_its_roster_address`.
