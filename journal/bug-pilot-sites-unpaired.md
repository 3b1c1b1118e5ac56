# Installed sites of a staged roll-out had no partners

- **Found by:** independent model testers at a488f1a (`pilot_sites_have_no_partners`, `pilot_sites_miss_directives`,
  `site_neighbour_count_loses_alerts`).
- **Symptom:** Alerts and directives never reached some serving hosts.
- **Cause:** Pairs and random recipients were drawn from all rows, installed or not. Pairs also depended on a local
  setting.
- **Fix:** Sites with counted hosts are paired again among themselves when a third of the pairs lead elsewhere. The old
  pairs stay, so 0.4.0 peers keep theirs. Three in four random recipients are counted hosts. Pairs depend only on the
  roster.
- **Cost:** Up to twice the partners during a roll-out. A fleet that sets `neighbour_count`, or `site_wan_link_count`
  above 512, pairs differently from 0.4.0 until all its hosts are upgraded.
- **Test:** `Delivery.alerts_and_directives_reach_every_pilot_site`.
