# A replacing filter counted as saved before it was on disk

- **Found by:** independent model testers at a488f1a (`replacement_counts_as_saved`).
- **Symptom:** Status showed no unsaved filter, and a restart lost the new version.
- **Cause:** One flag stood for all versions of a filter.
- **Fix:** Each version is unsaved until its own commit.
- **Test:** `test_replacement_is_unsaved_until_it_is_on_disk`.
