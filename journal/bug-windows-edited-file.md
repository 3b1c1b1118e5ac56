# Open on Windows: editing a listed file ends screening

- **Found by:** a model tester at 1a22977c.
- **Symptom:** Until the service restarts, no new replica starts, so a variant costs a restart. Status warns of it.
- **Cause:** Each screener reads the build's files again, and refuses a changed one.
- **Fix:** None was attempted. The agent would have to keep a copy of each running build.
- **Test:** `windows_edited_file_ends_screening` is an expected failure.
