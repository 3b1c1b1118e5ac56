# Removing a table detached a unit that the policy enforces

- **Found by:** independent model testers at 96f2bbb9 (`table_removal_drops_policy_enforcement`).
- **Symptom:** After the reload the unit had no gate and no filter until it was adopted and recorded again.
- **Cause:** The policy recorded no adoption while the host's file had the unit.
- **Fix:** A table with the policy's unit and a recorded build counts as an adoption.
- **Cost:** None.
- **Test:** `test_policys_unit_stays_enforced_without_its_table_or_the_data` in `tests/system/test_fleet_recovery.py`.
