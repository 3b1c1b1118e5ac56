# A start script's port probe resets held clients

- **Found by** a model tester at 1a22977.
- **Symptom.** At a restart, most held clients were reset.
- **Cause.** A run of a known build was ready at its first `listen`, which was the probe's.
- **Fix.** The run first waits for as many probes as the previous one had, for at most 1 s and only until the service
  accepts.
- **Test.** `test_held_client_is_not_given_to_the_port_probe_of_a_restart`.
