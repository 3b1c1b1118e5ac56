# A laptop closed while its site's only counted host was down

- **Found by:** independent model testers at a488f1a (`laptop_closes_when_site_server_is_down`).
- **Symptom:** It lost its lease about every 12 s.
- **Cause:** Witnesses sent a tiny cell's heartbeats only to its counted hosts.
- **Fix:** Half go to the last relay if that is not counted.
- **Cost:** A hostile uncounted host of such a cell can draw that half.
- **Test:** `Delivery.intermittent_host_keeps_its_lease_without_its_counted_neighbour`.
