# A reload misses the process of `MAINPID=` below a wrapper

- **Found by** a model tester at dc084b05. A regression against 0.4.0.
- **Symptom.** SIGHUP killed the start script, and the server kept its configuration.
- **Cause.** The announced process replaced only a main process that had failed.
- **Fix.** It also replaces a wrapper of the server, before a signal is forwarded.
- **Test.** `test_reload_reaches_the_announced_process_below_a_wrapper`.
