# A rename drops the checks that a build retains

- **Found by:** A model tester at 0b26e6f7.
- **Symptom:** Three hosts prove a bug, and a new password retires its filter, whose check is retained. After a rename by reload, `retained_filter_ids` is empty, status has no
  warning, and a variant reaches the marker on all three. This breaks P3, F31, and filters.md's rule that the checks of every build stay applied. Version 0.4.0 retains no checks.
- **Cause:** `FilterCatalog::list_former_names` in `src/agent/filter_catalog_inheritance.cpp` accepts a former name only if it has a proof on the running build.
  By reading, a rename together with any update therefore drops every filter. `ServiceRenames` knows the former name, but only disablements use it.
- **Fix:** The file `service-names` keeps every former name of a service, and the catalog inherits from all of them.
- **Limit:** A rename that also changes `listen` is still recognised only by a proof on the running build.
- **Test:** `test_retained_check_outlasts_renames_and_a_restart`.
