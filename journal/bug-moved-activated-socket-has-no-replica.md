# Socket-activated Gunicorn got no replica

- **Found by** an independent model tester during the fixes for 0.7.0.
- **Symptom.** Its replica listened on the default port, so `can_verify` stayed false.
- **Cause.** The observer looked for the passed sockets at descriptor 3 and up, and Gunicorn moves them.
- **Fix.** Otherwise it takes the listeners that the server shares with systemd, in the order of their creation.
- **Cost.** None.
- **Test.** `tests/system/test_activated_replicas.py`: `test_server_that_moves_its_listener_has_a_replica`.
