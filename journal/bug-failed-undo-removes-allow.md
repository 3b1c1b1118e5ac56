# A refused `adopt --undo` deleted the table

- **Found by:** an independent model tester at 14498a48.
- **Symptom:** The command exited 1 because the policy adopts the unit, but `allow` and the replica settings were gone.
- **Cause:** It looked at the policy after it had written the file and reloaded.
- **Fix:** It checks the new text under the saved policy first. After a later failure it restores the file and reloads.
- **Test:** `test_refused_undo_keeps_the_table`
- **Cost and limits:** A second table for the unit must now be removed by hand.
