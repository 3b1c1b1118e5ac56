# `service restart` held the connection that wakes a stopping service

- **Found by:** A model tester at 0b26e6f7. Version 0.4.0 passes, in four of four runs. By `git log -S`, a regression of 021fc087.
- **Symptom:** At SIGTERM a `command` service with `service_port` connects to the address from `getsockname` to interrupt its
  `accept`, and then saves. During `tocsin service restart` it was killed at `stop_timeout`, and lost its confirmed record. The
  held connection went to the next run. A stop of the agent with a child guard, and a reload that restarts the service, each lost
  the record too, also with 0.4.0. This broke V1 and the purpose of V9 (a restart sends SIGTERM first).
- **Cause:** `Supervisor::handle_request(RestartRequest)` reports the stop before it sends SIGTERM, so the guard has no back end.
  `PrivatePort::translate_socket_name` reports the public port, so the service's connection to itself went through the guard.
- **Fix:** With `service_port` the supervisor traces `connect`. While the service stops, `redirect_self_connection` connects a
  process to its own TCP listener at the private endpoint. The guard is unchanged, and need not be running.
- **Limits:** A process that does not have the listener open, such as a client that a wrapper's `trap` starts, still connects to
  the guard: the supervisor cannot tell it from a relay of a client's input. It [passes only in a restart](bug-restart-holds-shutdown-client.md).
  UDP is not redirected.
- **Cost:** With `service_port`, each `connect` to an IP address is a ptrace stop, as each `getsockname` is. A Python loop of
  `connect`, `accept` and `close` went from 56 to 252 µs per iteration on a loaded machine. Tracing only from the stop on was not
  tried, because systemd's broadcast can reach the service before the supervisor.
- **Test:** `tests/system/test_wake_up_connection.py`.
