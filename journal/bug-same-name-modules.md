# The second of two modules with one file name got no check

- **Found by:** independent model testers at a488f1a (`same-name-plugins-no-execution-filter`).
- **Symptom:** The bug was uncovered, for a false lack of call frame information.
- **Cause:** Modules were found by file name, and only the first was kept.
- **Fix:** Further files get aliases inside a process. Derivation tries each, and a check applies to every file of its
  name that has its code. Stored filters and IDs are unchanged.
- **Test:** `test_plugin_is_checked_although_another_has_its_name` in `tests/system/test_check_accuracy.py`.
