# Another host's backup applied a staged policy

- **Found by:** an independent model tester at 14498a48.
- **Symptom:** A host in no stage ran the canary's version after it got the canary's data directory.
- **Cause:** The saved state named no host, and the higher version won.
- **Fix:** The state has the host's key. Of another host's state only the newest policy counts, and its delay starts again. Checking the stage instead was rejected: a joined host rightly has a version that has no stage for it.
- **Test:** `test_canarys_backup_applies_its_version_on_no_other_host`
- **Cost and limits:** 36 bytes in the file.
