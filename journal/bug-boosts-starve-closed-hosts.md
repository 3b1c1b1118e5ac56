# Substitute relays used every turn for boosts

- **Found by:** a developer at 30ef596e. `check_standby_committee` exceeded its 60 s in 2 of 8 parallel runs on 3 cores.
- **Symptom:** In a simulation of that test, a few hosts heard a quorum but stayed closed for up to 25 s after the others had opened.
- **Cause:** An open relay preferred a due boost to other hosts' demands. A substitute has one turn in 6.4 s, so a boost could be due in each.
- **Fix:** A substitute gives half of those turns to waiting demands. The slowest of 80 seeds opens after 30 s instead of 41 s.
- **Cost:** A hostile host's demands can halve a substitute's boost requests.
- **Not shown:** that this was the only cause in the real runs, whose cores were saturated. They were not repeated at that load.
- **Test:** `StandbyCommittee.opens_without_any_other_host`.
