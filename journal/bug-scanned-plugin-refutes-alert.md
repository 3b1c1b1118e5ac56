# A plug-in that is found through its directory refuted its true alert

- **Found by:** an independent model tester at fde8cb0 (`scanned_plugin_peer_unprotected`).
- **Symptom:** A peer that had not yet loaded the plug-in got no filter, and a variant gained control.
- **Cause:** With `glob`, `realpath` or a test of the directory, the failed lookup in the replica names a directory.
  Only libraries were requested.
- **Fix:** If no absent path is a library, the nearest libraries below each absent directory are requested.
- **Limit:** The search ends at 3 levels, 2,048 entries or 128 libraries.
- **Test:** `test_plugin_that_is_found_through_its_directory_gets_checks`.
