# A host with another name for the policy's unit looked healthy

- **Found by:** an independent model tester at 14498a48.
- **Symptom:** It got no filter from the fleet's alerts, and had no warning.
- **Cause:** The probe's result was only a text, so a running unit that could not be adopted looked like one that is not installed.
- **Fix:** The probe returns a state. A running unit that is not adopted is a warning, and counts as detached in `fleet status`. A failed probe is a warning too.
- **Test:** `test_status_warns_while_the_policys_unit_has_another_name`
- **Cost and limits:** The host's file still wins, as documented: the operator renames the service.
