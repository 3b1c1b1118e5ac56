# One failed replay removed the checks of code that was still vulnerable

- **Found by:** independent model testers at a488f1a (`password_change_retires_filter`,
  `patch_on_disk_retires_filter`, `graceful_reload_exposes_old_worker`, `refutation_outlives_its_settings`,
  `retired_filter_outlives_environment_change`).
- **Symptom:** After a changed password or setting, or a patch that old workers did not run, a variant gained control.
- **Cause:** A refutation counted as proof of a patch, and held for the build ID for good.
- **Fix:** A refutation ends only screening, and holds until the replicas change. The checks of every build stay
  applied wherever their code is mapped, and follow a moved function.
- **Test:** `test_check_stays_after_a_password_change_until_it_is_disabled`,
  `test_old_worker_and_reloaded_old_plugin_have_the_retired_check`,
  `test_filter_returns_when_a_setting_outside_the_build_exposes_its_bug_again`,
  `test_no_variant_gains_control_during_random_changes`.
