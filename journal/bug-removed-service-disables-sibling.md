# A removed service's disablement moved to another service

- **Found by:** an independent model tester at fde8cb0 (`removed_service_disables_sibling_filter`).
- **Symptom:** Of two services with one program, the remaining one had its filter disabled, and a variant gained
  control.
- **Cause:** The store does not tell a rename from a removal, and disablements were inherited with the filters.
- **Fix:** Only filters are inherited.
- **Limit:** `filter disable` must be repeated after a rename.
- **Test:** `test_disablement_of_a_removed_service_disables_no_other`.
