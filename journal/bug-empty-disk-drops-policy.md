# An empty data directory ended the policy's enforcement

- **Found by:** independent model testers at 96f2bbb9 (`empty_disk_drops_policy_enforcement`).
- **Symptom:** The agent detached the enforced unit at once, and a known trigger crashed it.
- **Cause:** `DATA/policy` was the only record, and a missing or damaged file meant that there is no policy.
- **Fix:** The file has a backup beside `key_file`. At its start the agent restores the one with the higher versions, before it configures a service or calls the loader.
  A copy in the loader was rejected: it would not cover proxied services or Windows.
- **Cost:** Each save writes two files. There is no backup if the key's directory is read-only.
- **Test:** `test_policys_unit_stays_enforced_without_its_table_or_the_data` in `tests/system/test_fleet_recovery.py`.
