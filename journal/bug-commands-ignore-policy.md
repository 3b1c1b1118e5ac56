# Commands overlooked a unit that the policy adopts

- **Found by:** an independent model tester at 96f2bbb9 (`policy_alias_hides_adoption`, `pcap_export_ignores_policy`).
- **Symptom:** If the policy named an alias, `discover` showed the unit as unprotected and `adopt --undo` reported a false success. `adopt --all --undo` skipped the policy's units, and their alerts had no capture.
- **Cause:** The first two compared the policy's spelling with the resolved name. The others read only the host's file.
- **Fix:** The first two resolve each service's unit through the loader. The others load the configuration with the policy.
- **Cost:** One call of the loader for each unit that discovery does not list under its configured name.
- **Test:** `test_commands_see_a_unit_that_the_policy_names_by_alias` in `tests/system/test_fleet_recovery.py`.
