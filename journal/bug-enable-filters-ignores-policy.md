# `fleet enable-filters` reported success for a retired filter

- **Found by:** an independent model tester at 14498a48, by reading.
- **Symptom:** The command exited 0, and the filter stayed disabled. `filter enable` even recommended it.
- **Cause:** The directive ends only other directives, and its handler did not look at the policy.
- **Fix:** The directive is sent, and the command fails if the policy retires a named filter within its scope. `--all` names none.
- **Test:** `test_policy_retires_a_filter_for_good`
