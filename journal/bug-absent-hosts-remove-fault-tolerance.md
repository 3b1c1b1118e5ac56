# Two rosters of absent hosts remove a pilot's fault tolerance

- **Found by:** A model tester at 2600b4fc, of which it is a regression.
- **Symptom:** Three hosts run. Rosters of 6 and, 4 s later, 10 hosts add only absent ones. Stopping one agent closes
  the other two.
- **Cause:** `set_committee` keeps a committee that has given a quorum once, so 3 of 6 replaces 2 of 3 before its 10 s
  of confirmation.
- **Fix:** **Open,** and none was tried. That commit stays, because its own bug let a cut-off host serve.
- **Test:** The scenario `absent_hosts_remove_fault_tolerance` is an expected failure.
