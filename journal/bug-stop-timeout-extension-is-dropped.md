# A worker's notifications are dropped after the main process has ended

- **Found by** a model tester after 1429e763, which caused it.
- **Symptom.** `EXTEND_TIMEOUT_USEC=` of a saving worker had no effect, so systemd killed it.
- **Cause.** The relay still sent through the ended proxy.
- **Fix.** Without a proxy the supervisor sends the message itself.
- **Test.** `test_worker_extends_the_stop_timeout_after_the_main_process_has_ended`.
