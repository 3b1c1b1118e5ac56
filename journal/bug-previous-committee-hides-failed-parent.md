# A pilot's previous committee counted about 6 s too long

- **Found by:** A developer, in the simulator. `previous_committee_expires_after_10_s_of_quorum` failed on 221 of the seeds 0 to 4999.
- **Symptom:** The pilot still served without its peers, over 10 s after the new committee's first quorum.
- **Cause:** The pilot's parent in the heartbeat tree did not answer while the peers started. The pilot moved on to absent relays, or to
  itself. Its previous committee kept the lease ample, so it never repaired the path. Evidence of the new committee fell below 1.1 s about
  every 2 s, and each time the 10 s began again.
- **Fix:** Three changes in `HeartbeatExchange`, which add polls and leave the lease's function as it was:
  1. Once the current committee has given a quorum, its evidence decides when to repair. Alone, this failed on 32 of 200 seeds: a starved
     root forwarded its heartbeats, so the other witnesses had ample leases and stopped sending theirs.
  2. A witness polls its parent at least once a second. Alone, this failed on 153 of 3,000 seeds, and with the first change on 3 of 5,000.
  3. A relay that is its own parent polls an earlier relay while its lease is low. With all three, none of 5,000 seeds failed.
- **Cost:** Repair traffic can begin during a handover, while the previous committee still keeps the host open.
- **Test:** `test_simulation_meets_its_limit_on_a_rare_seed`. Seeds 15 and 40 fail without any change, 12 with only the first, and 688 without the third.
