# A roster change just after a host's first start left its witnesses unsaved

- **Found by:** CI at dc084b05, as an intermittent failure of `test_roster_that_adds_many_absent_hosts_closes_no_host`.
- **Symptom:** A roster adds so many absent hosts that only the previous witnesses give a quorum. A host that then restarts stays
  in `no_quorum`. Its data directory had no `witnesses` file.
- **Cause:** A quorum was recorded only by the 250 ms tick, and only for the current committee. The host adopted the new roster 209 ms
  after its first opening, so it served on a committee that it had never saved. The same happened if the roster arrived before
  the first quorum, or the agent stopped before that tick.
- **Same kind:** A roster change could also keep the wrong one of two earlier committees, and close the host. It missed a quorum
  that was newer than the last tick, and it could prefer a saved committee that did not count.
- **Fix:** A host without a saved committee saves its first one at once. A saved committee still counts only once another of its
  witnesses serves. A change of committee first records the quorum, and chooses among the committees that count. An elected committee
  now replaces the saved one of the same roster too; no test covers that.
- **Tests:** `tests/sim/handover_test.cpp`, of which 24 of 25 runs fail without the fix, and
  `test_host_that_gets_a_larger_roster_before_its_first_quorum_can_restart`, which fails with the same status as in CI.
