# A library that was not yet loaded refuted its true alert

- **Found by:** independent model testers at a488f1a (`late_library_restart`, `late_library_receiver`,
  `lazy-plugin-peer-unprotected`, `symlinked-plugin-no-alert`).
- **Symptom:** A host showed as patched, or raised no alert, and a variant gained control.
- **Cause:** Replicas had only the files that the live service had mapped, so the replay never reached the bug.
- **Fix:** A failed replay reports the paths that it could not find. Those that are libraries on the host join the
  build, and the check is repeated.
  [Windows](bug-windows-unloaded-dll.md) observes the lookups with breakpoints.
- **Test:** `test_hosts_that_have_not_loaded_a_plugin_get_its_filter_and_keep_it`,
  `test_bug_in_a_plugin_behind_symlinks_is_proved`.
