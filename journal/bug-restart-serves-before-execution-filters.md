# A restart with two addresses serves without its execution filters

- **Found by** a model tester at 1a22977. A regression against 0.4.0.
- **Symptom.** While the agent was stopped, variants reached the toy's marker function.
- **Cause.** The run was patched when it reported its build, which now waits for all its sockets.
- **Fix.** It is patched when its first `listen` returns, and only the report waits.
- **Test.** `test_restart_has_its_checks_before_it_has_all_its_sockets`.
