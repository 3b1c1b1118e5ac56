# A filter was reported as saved to a store that had been deleted

- **Found by:** an independent model tester, at 96f2bbb9.
- **Symptom:** After `rm store.db*` under a running agent, `filter_saved` was logged, and the filter was gone after a restart.
- **Cause:** In WAL mode SQLite commits to an unlinked file without an error.
- **Fix:** Each commit first checks `SQLITE_FCNTL_HAS_MOVED`, and that the log exists. The filter then stays enforced and is reported as unsaved, as on a failing disk, until the agent restarts and fetches it from its peers.
- **Cost:** Two `stat` calls for each commit.
- **Test:** `StoreTest.confirms_no_commit_to_a_deleted_file`.
