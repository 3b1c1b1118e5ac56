# A second roster change kept the oldest witnesses

- **Found by:** a model tester; reproduced at f8a12842.
- **Symptom:** The rosters have one host, three hosts, and seven more that are absent. The first host then served without any peer,
  with no time limit. Before 30ef596e, a pause between the changes instead left it closed while its peers served.
- **Cause:** `set_committee` kept the earlier committee with the later deadline. A one-host committee always has that.
- **Fix:** The comparison is gone. In memory as on disk, the previous committee is the newest that has given a quorum, or else the first.
- **Cost:** If the second roster has lost its quorum and the third has none, the host closes at the third. Without the third,
  it closes within 2 minutes.
- **Tests:** `PilotHandover.second_roster_*` in `tests/sim/handover_test.cpp`. Two fail on every seed without the fix. The one with
  the pause already passed at f8a12842.
