# `config check` accepted files that the agent could not use

- **Found by:** an independent model tester at b78bf57.
- **Symptom:** Root's check accepted a TLS key of mode 0600, and the agent's next start failed.
- **Cause:** The check ran with the caller's rights and mounts.
- **Fix:** A running agent repeats it for its own file.
- **Test:** `test_config_check_refuses_a_key_that_the_agent_cannot_read`.
