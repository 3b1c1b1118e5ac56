# Two rosters of absent hosts remove a pilot's fault tolerance

- **Found by:** A model tester at 2600b4fc, of which it is a regression.
- **Symptom:** Three hosts run. Rosters of 6 and, 4 s later, 10 hosts add only absent ones. Stopping one agent closes
  the other two.
- **Cause:** `set_committee` keeps a committee that has given a quorum once, so 3 of 6 replaces 2 of 3 before its 10 s
  of confirmation.
- **Fix:** An unconfirmed committee does not replace the previous one if it only adds witnesses that this host has never heard. The
  host then continues, in memory and on disk, like one that missed the second roster. If an added witness was heard, or a witness was
  removed, the newer committee is kept as before.
- **What failed:** With that rule alone, a running added host passed for absent on one of five seeds, since only periodic rounds asked
  it. A host now demands the added witnesses' statements until it hears one or the handover is confirmed.
- **Cost:** Up to 10 s of statement rounds after a roster that adds only absent hosts. A second roster that lasts over 10 s still
  replaces the first, so 3 of 6 then tolerates no fault.
- **Tests:** `test_two_rosters_of_absent_hosts_keep_the_fault_tolerance`, and `Handover.two_rosters_of_absent_hosts_*`.
  `Handover.second_roster_keeps_*` check the two exceptions.
