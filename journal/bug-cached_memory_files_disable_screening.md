# Cached memory files let variants pass screening

- **Found by:** a model tester at 1f8ab00b. c40333cc caused it.
- **Symptom:** After 75 benign requests, each variant restarted a service that caches images in memory files.
- **Cause:** Their substitutes filled the shared replica's scratch space, so later requests failed before the bug.
- **Fix:** c40333cc is undone, so [replicas have no memory files](bug-memfd-refused-in-replicas.md), as in 0.4.0.
- **Test:** `test_variant_is_blocked_after_more_cached_files_than_the_scratch_space_holds` in
  `tests/system/test_replica_equivalence.py`.
