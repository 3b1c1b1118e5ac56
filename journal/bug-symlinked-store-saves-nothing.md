# A store behind a symlink confirmed no commit

- **Found by:** an independent model tester at bca6e7be (`symlinked_store_saves_nothing`). A regression of 81b7effb, never released.
- **Symptom:** Each commit failed with "has been deleted or replaced", also after a restart, so no filter was saved.
- **Cause:** The check for a deleted log looked beside the link, but SQLite keeps the log beside the target.
- **Fix:** It uses the path that SQLite has resolved.
- **Cost:** None.
- **Test:** `StoreTest.commits_to_a_file_behind_a_symlink`.
