# An uninstalled unit kept its host unhealthy

- **Found by:** an independent model tester at 14498a48.
- **Symptom:** The host had `serving=false` for good after it uninstalled a unit that the policy had adopted.
- **Cause:** Only a new policy ended an adoption.
- **Fix:** Stopped adoptions are probed like absent units. Status and `fleet status` list one as absent if its unit is `not-found` or `masked` and has not run for a minute, or not since the agent's start. It stays adopted.
- **Wrong first fix:** It ended the adoption. A second tester masked a unit and unmasked it: it served without its saved filter until the next probe.
- **Test:** `test_uninstalled_unit_is_absent_and_keeps_its_gate`
- **Cost:** One call to the loader every 15 s for each stopped unit.
