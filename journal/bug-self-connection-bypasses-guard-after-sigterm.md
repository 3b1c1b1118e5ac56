# A service that survives SIGTERM keeps bypassing the guard with connections to itself

- **Found by:** A model tester at 8f5dee58. A regression of 583f2119: 0b26e6f7 passes. Version 0.4.0 was not run.
- **Symptom:** An adopted unit reloads at SIGTERM (`ExecReload=/bin/kill -TERM $MAINPID`). 12 s after `systemctl reload`, a connection that it
  makes to its own address for a client reaches the private port. Status shows a running service without a warning. The guard cannot filter or screen
  that connection, and adds no PROXY header. `docs/sandbox.md` and P4 allow this only while the service stops. No exploit was tried.
- **Cause:** `Supervisor::handle_signal` sets `is_stopping_` at any SIGTERM and never clears it, and `is_stop_in_progress` returns it without a time limit.
- **Fix:** A signal counts for `stop_timeout`.
- **Limit:** That is 60 s by default, so the tester's script still shows the bypass after its 12 s. A shorter time would lose the data of a service
  that finishes its requests first.
- **Test:** `test_service_that_survives_sigterm_connects_to_the_guard_again`.
