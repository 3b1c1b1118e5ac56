# A crash that ends with an exit status omits the descriptor store

- **Found by** a model tester at 88ed9e58.
- **Symptom.** A service whose SIGSEGV handler calls `_exit` lost its stored state.
- **Cause.** Only an end by a signal was left to systemd's restart.
- **Fix.** `TOCSIN_RESTARTS_WITH_STORE` holds the `Restart=` mode. With `always` or `on-failure`, a nonzero status ends the unit too.
- **Test.** `test_service_gets_its_stored_state_after_a_crash[exit_status]`.
- **Open,** by reading: a handler that exits with status 0 is still restarted inside the unit.
