# `adopt` printed observe while the policy enforced

- **Found by:** an independent model tester at 14498a48.
- **Symptom:** `--mode observe` succeeded under a rule with `mode = "enforce"`, and its repetition failed.
- **Cause:** The plan imposed the policy only on existing tables.
- **Fix:** It imposes it on the new table too. A conflicting `--mode` fails, and an overridden default is printed.
- **Test:** `test_adopt_reports_the_mode_that_the_policy_sets`
- **Cost and limits:** None.
