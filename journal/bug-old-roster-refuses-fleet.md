# A host with an old roster refused the hosts that had the new one

- **Found by:** independent model testers at a488f1a, and a model tester of the last round
  (`old_roster_quorum_ignores_fleet`, `empty_disk_uses_first_roster`, `moved-host-never-adopts-roster`,
  `hostile_host_blocks_its_removal`).
- **Symptom:** Such hosts formed their own quorum and served without the fleet's filters, or kept a removed key.
- **Cause:** Rosters travelled only over TLS links, which need both keys in both rosters and agreement on the sites. A
  host had one download, which a liar could occupy.
- **Fix:** `RosterTransfer` offers the roster by datagram wherever no link delivers it. The datagram carries the
  sender's key, and each sender has its own download.
- **Cost:** A new datagram type, which 0.4.0 counts as rejected. Senders outside the roster can occupy up to 32 MiB. A
  quorum of the old roster still serves until the first offer arrives, about a second inside a site: until then it
  cannot know of the new roster.
- **Test:** `DatagramTest.delivers_a_newer_roster_to_a_host_that_lacks_the_senders_key`.
