# `config check` accepts a misspelt unit

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** The check passed, and the reload failed.
- **Cause.** Only the reload asked the loader.
- **Fix.** Both use `Agent::check_attachments`. Without a running agent the check still asks nobody.
- **Test.** `test_config_check_names_a_missing_unit`.
- **Cost.** None known.
