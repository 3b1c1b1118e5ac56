# A hostile host could delay its own removal

- **Found by:** an independent model tester.
- **Symptom:** A peer that announced a newer roster and sent it slowly kept a host on the old one: for 6 minutes from
  the same site, and without limit from another.
- **Cause:** A host had one download at a time, and each chunk renewed its timeout.
- **Fix:** Each peer has its own download, within one memory limit. Another neighbour is asked after 1.5 s, then at
  doubling intervals.
- **Cost:** Downloads can hold 64 MiB instead of 32.
- **Test:** `neighbour_that_trickles_a_roster_delays_no_other`, `remote_host_that_trickles_a_roster_delays_no_other`.
