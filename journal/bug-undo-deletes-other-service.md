# `adopt --undo` deletes another service's table between its comments

- **Found by:** A model tester at 0b26e6f7. Version 0.4.0 has it too.
- **Symptom:** The operator adds a second `[[service]]` table above the END comment of an adopted unit. `service adopt --undo`
  succeeded without a message, deleted that table from the file, and removed its service from the agent. T19 promises only the
  removal of the unit's own settings.
- **Cause:** `undo_adoption` in `src/adoption/linux/adoption.cpp` removes all text between the comments, and checks only that the
  remaining services are unchanged.
- **Fix:** `--undo` removes the comments and one `[[service]]` table with its subtables. Of several, it takes the one that the
  drop-in file names, and refuses if that identifies none. `[overlay]` and `[metrics]` stay too.
- **Test:** `test_undo_keeps_other_tables_between_its_comments`.
