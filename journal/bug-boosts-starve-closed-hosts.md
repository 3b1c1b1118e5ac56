# Substitute relays used every turn for boosts

- **Found by:** a developer at 30ef596e. `check_standby_committee` exceeded its 60 s in 2 of 8 parallel runs on 3 cores.
- **Symptom:** In a simulation of that test, a few hosts heard a quorum but stayed closed for up to 25 s after the others had opened.
- **Cause:** An open relay preferred a due boost to other hosts' demands. A substitute has one turn in 6.4 s, so a boost could be due in each.
- **Fix:** A substitute gives half of those turns to waiting demands. The slowest of 80 seeds opens after 30 s instead of 41 s.
- **Cost:** A hostile host's demands can halve a substitute's boost requests.
- **Open:** On saturated cores the real test still failed 2 of 4 runs, with 144 agents and 3 simulations on 3 cores. It passed the 9 runs
  that followed, 8 of them without the simulations. In the failure that was read, a host heard 63 of the 64 witnesses that the rule for large cells required.
- **Test:** `StandbyCommittee.opens_without_any_other_host`.
