# A mistyped ID hid a directive that was in effect

- **Found by:** an independent model tester.
- **Symptom:** After `enable-filters` with a wrong last digit the filter stayed disabled, but status listed no
  directive.
- **Cause:** A longer ID counted as superseding a directive for its prefix, whether or not it named a filter.
- **Fix:** Status lists every directive that disables one of the host's filters.
- **Test:** `test_command_without_an_effect_fails`.
