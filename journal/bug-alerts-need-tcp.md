# Inside a small site, alerts needed TCP and the lease did not

- **Found by:** independent model testers at a488f1a (`tcp_outage_serves_unprotected`, `alert_after_heal_is_late`).
- **Symptom:** With TCP blocked a host served without a large alert for good. After a heal, an alert took up to 16 s.
- **Cause:** Sites of up to 17 hosts had no repair by datagram, and redials back off.
- **Fix:** A neighbour without a working link gets offers of large alerts, and a digest each second. In a small fleet a
  witness answers requests even if nobody has asked it for a statement lately.
- **Cost:** One datagram per second for each such neighbour.
- **Test:** `Delivery.alert_of_a_host_that_was_cut_off_arrives_after_each_heal`.
