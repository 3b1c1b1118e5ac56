# After a rename, a rollback undoes `filter enable`

- **Found by:** A model tester at 0b26e6f7.
- **Symptom:** A filter is disabled, an update moves its bug, and the service is renamed. `filter enable` succeeds. After a rollback the filter is disabled again, and a variant
  reaches the marker. This breaks T28 and filters.md's rule that the command holds on every build. Version 0.4.0 does that without a rename.
- **Cause:** `adopt_disablements` moves both IDs' disablements to the new name, but `FilterCatalog::load_lineage` in `src/agent/filter_catalog_disablement.cpp` reads only the new name's
  proofs. So the command removes only the disablement of the running build's ID.
- **Fix:** The lineage includes the proofs of former names.
- **Test:** `test_enablement_after_a_rename_holds_for_an_earlier_build`.
