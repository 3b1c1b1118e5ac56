# `drill` and `simulate` exited with CLI11's own codes

Found by independent model testers at a488f1a: `drill-exit-status-for-bad-option`.

**Symptom.** An invalid option gave 109 or 106, not 2.

**Cause.** They used `CLI11_PARSE`.

**Fix.** They share `parse_command_line`.

**Tests.** `test_invalid_option_gives_the_usage_status`.
