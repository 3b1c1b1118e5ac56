# Renaming a service dropped its filters

- **Found by:** independent model testers at a488f1a (`renamed_service_loses_filters`).
- **Symptom:** The service ran unprotected, without a warning.
- **Cause:** Filters were loaded by service name only.
- **Fix:** A service inherits from each name that is no longer configured and has proofs on its build.
- **Test:** `test_renamed_service_keeps_its_filter`.
