# `adopt --undo` deletes another service's table if no other is between its comments

- **Found by:** A model tester at 501d1273. A variant that 887b9a20 misses. 0b26e6f7 and version 0.4.0 have it too.
- **Symptom:** The operator adds a second `[[service]]` table above the END comment, and deletes the adopted unit's table by hand.
  `service adopt --undo` succeeds without a warning, and deletes the second table from the file. T19 and `docs/services.md` promise that it removes only the unit's own.
- **Cause:** `remove_unit_table` in `src/adoption/linux/adoption.cpp` returns a single candidate without comparing its name with that in the drop-in file.
- **Fix:** If a valid file lacks the service that the drop-in file names, no table is removed. With a table between the comments, the command
  fails and says how to go on, because that table may be the unit's own under a new name.
- **Test:** `test_undo_deletes_no_other_table_in_place_of_its_own`.
