# Reloading a plugin exhausted the addresses for trampolines

- **Found by:** independent model testers at a488f1a (`plugin-reloads-exhaust-trampolines`).
- **Symptom:** After a few thousand loads the plugin was unchecked.
- **Cause:** Each load mapped new trampolines.
- **Fix:** A load at an earlier address reuses them.
- **Test:** `test_reloading_a_plugin_maps_no_further_trampolines` in `tests/system/test_check_accuracy.py`.
