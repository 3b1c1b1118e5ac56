# Renaming a service lost its disablements and its crash warning

- **Found by:** an independent model tester.
- **Symptom:** A disabled filter was enforced again, and the warning of an unexplained crash vanished.
- **Cause:** Both are stored by name. The store alone cannot tell a rename from the removal of a service with the same
  build.
- **Fix:** The file `service-names` records each name with its listener. A new name that takes over the listener of a
  vanished one gets its disablements. A crash warning stays until it is acknowledged, also without its service.
- **Test:** `test_renamed_service_keeps_the_last_decision`, `test_disablement_of_a_removed_service_disables_no_other`,
  `test_crash_warning_lasts_until_it_is_acknowledged`.
