# The restart after a crash omits systemd's descriptor store

- **Found by** a model tester at dc084b05.
- **Symptom.** The service lost the state that it kept in a stored memory file.
- **Cause.** A restart inside the unit passes only the descriptors of the unit's start.
- **Fix.** If the service has changed the store, `tocsin exec` ends with the crash. It does so only with
  `TOCSIN_RESTARTS_WITH_STORE`, which `adopt` sets if the unit has a store and `Restart=` covers a crash. Cost:
  `RestartSec=` and the start limit apply to those restarts.
- **Test.** `test_service_gets_its_stored_state_after_a_crash`.
