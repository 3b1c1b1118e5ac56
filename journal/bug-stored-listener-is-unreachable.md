# A service that stores its listener in systemd is unreachable after a restart

- **Found by** a model tester at dc084b05. A regression against 0.4.0.
- **Symptom.** The unit was active, and served nobody.
- **Cause.** The next run inherited the socket of the previous private port, and called no `bind`.
- **Fix.** The relay passes no private listener on. The next run gets [a new socket](bug-stored-listener-shifts-stored-state.md). The guard holds new clients meanwhile.
- **Test.** `test_service_that_stores_its_listener_serves_after_a_restart`.
