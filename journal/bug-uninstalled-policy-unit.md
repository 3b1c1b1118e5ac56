# An uninstalled unit kept its host unhealthy

- **Found by:** an independent model tester at 14498a48.
- **Symptom:** The host had `serving=false` for good after it uninstalled a unit that the policy had adopted.
- **Cause:** Only a new policy ended an adoption.
- **Fix:** Stopped adoptions are probed like absent units, and end if the unit is `not-found` or `masked` and has not run for a minute, or not since the agent's start.
- **Test:** `test_adoption_ends_when_the_unit_is_uninstalled`
- **Cost and limits:** One call to the loader every 15 s for each stopped unit. A unit that is installed again is adopted like a new one, within 15 s.
