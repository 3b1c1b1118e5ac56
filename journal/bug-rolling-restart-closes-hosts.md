# A rolling restart closed other hosts

- **Found by:** an independent model tester, whose script was lost.
- **Symptom:** Restarting 200 simulated hosts in batches of 50 closed running hosts on 8 of 120 seeds. Restarts of
  single hosts closed none, in the simulator or among 2 to 12 real agents.
- **Cause:** A restarted witness has a new hash chain, and counts again only after a statement. Hosts with enough lease
  left asked for those only in the periodic rounds. When the next batch stopped, they had 1.1 s to replace two batches,
  with most relays down.
- **Fix:** A host demands statements while a ninth of the witnesses that it heard has been silent for 2.9 to 6 s. No
  host closed on those seeds.
  Treating that as a low lease raised a site of 280 hosts among 59 tiny ones to 1.46 Mbit/s, so the rounds keep the
  normal request rate, and a roster with such an overloaded cell has none.
- **Cost:** About 3 s of statement rounds after such a loss, within the WAN budget.
- **Test:** `RollingRestart.closes_no_other_host`.
