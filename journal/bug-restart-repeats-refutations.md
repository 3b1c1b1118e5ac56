# A patched host checked every variant again before it opened

- **Found by:** the project's own [analysis](opening-rule.md#variants).
- **Symptom:** After each restart, a host whose build refutes a bug fetched and checked all of its variants, and stayed closed for minutes if they were large.
- **Cause:** Refutations lived only in memory.
- **Fix:** `SavedRefutations` stores them under a fingerprint of the replicas. After a restart they count for the opening, and are checked again 5 minutes later.
- **Test:** `tests/system/test_saved_refutations.py`.
- **Cost:** At most one commit in 5 s while alerts are refuted, and up to 4,096 `stat` calls when replicas change.
- **Still open:** A service that shares more package files than that with its replicas, or runs in a container that shares any, gets no fingerprint. Its host behaves as before.

The first version had only the names of the shared package directories in the fingerprint, and never checked again. A reviewer rolled a Python module back, and the host opened
without a filter. The fingerprint now has those files' change times. The later check covers what no fingerprint has, such as a library that the host lacked.

A walk on another thread would remove the limit. It was not built: it must also reject files that changed between a check and the walk.
