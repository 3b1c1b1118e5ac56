# The first host of a joined fleet served alone after it lost its data directory

- **Found by:** independent model testers at 96f2bbb9 (`emptied_issuer_serves_without_filters`, `issuer_with_empty_disk_serves_alone`).
- **Symptom:** It opened at once without filters, never refilled, and told the members that they were removed.
- **Cause:** `roster_file` has the founding revision, in which it is the only witness. A newer supplement travelled only between hosts that know each other's keys.
- **Fix:** A roster with an issuer has a backup beside `key_file`, so the host waits for its real witnesses even while cut off. Without the backup, `SupplementTransfer` brings it the supplement.
  To overwrite `roster_file` was rejected: provisioning owns it, a local fleet shares it, and 0.6.0 cannot read a supplement.
- **Cost:** Each saved revision is written twice. A first host whose whole disk predates the fleet's witnesses still serves until an offer arrives; it cannot know of them.
- **Test:** `test_emptied_issuer_keeps_its_witnesses_and_fetches_the_filters` and `test_issuer_with_only_the_founding_roster_learns_the_fleet` in `tests/system/test_fleet_recovery.py`.
