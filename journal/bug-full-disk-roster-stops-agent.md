# A damaged roster_file on a full disk keeps the agent from starting

- **Found by:** A model tester at 8f5dee58. A regression of a9a3d01e: 48b65cd6, 0b26e6f7 and 0.4.0 serve.
- **Symptom:** `roster_file` is truncated, the data directory is full, and its `roster.signed` is intact and current. The agent exits with status 1, so no service opens, in 3 of 3 runs.
  With an intact `roster_file` it serves. A full disk can itself truncate a copied file. The journal states this cost, but filters.md says that filters are enforced on a full disk, and that the host uses its other roster.
- **Cause:** `keep_damaged_rosters` fails if it cannot copy the file, and `run_agent` returns that error.
- **Fix:** A failure to keep the file is logged. An empty file, which needs no data block, then raises the warning.
- **Test:** `test_agent_starts_with_a_damaged_roster_file_on_a_full_disk`.
