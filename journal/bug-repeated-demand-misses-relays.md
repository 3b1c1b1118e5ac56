# A repeated demand missed the relays with the next turns

- **Found by:** simulator seed 71001 at dc084b05, in `whole_fleet_reopens_after_a_restart`.
- **Symptom:** One host got its first statement 806 ms after a fleet restart, and served after 1.19 s, against the test's 1 s.
- **Cause:** It sent its first demand before the relays had started, and each early repetition went to only a quarter of them.
- **Fix:** Only a host whose timers run late limits its repetitions in that way.
- **Test:** `StaggeredStart.repeated_demand_reaches_every_relay`.
