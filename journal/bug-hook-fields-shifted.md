# Screening replicas did not survive overflowing loops

- **Found by:** a test run of the unreleased 0.5.0.
- **Symptom:** A replica ended instead of skipping the stores, and canaries did not limit a write.
- **Cause:** A new member of `Hook` shifted its positional initializers.
- **Fix:** Designated initializers.
- **Test:** `OverflowTest.skips_write_in_screening_and_keeps_serving`.
