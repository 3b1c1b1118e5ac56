# A closed gate held the connection that wakes a stopping service

- **Found by:** A model tester at 0b26e6f7. Version 0.4.0 has it too.
- **Symptom:** At SIGTERM an adopted service makes an empty connection to the address from `getsockname` to interrupt its
  `accept`, and then saves. With the agent stopped, `systemctl stop` killed it at `TimeoutStopSec=`, and the confirmed record was
  lost. The unit has no `ExecStop=`, and the connection carries no input. This broke V1.
- **Cause:** `PrivatePort::translate_socket_name` reports the public port, so the connection went through the guard. Behind a
  closed gate `TcpConnection::establish_backend` does not connect it. `list_stop_command_sockets` exempts no traced process, and
  lists only sockets that are still open.
- **Fix:** That of [the same bug in a restart](bug-restart-holds-wake-up-connection.md), with its limits and cost. The service can
  act on systemd's broadcast before the supervisor has handled its own copy, so `Supervisor::is_stop_in_progress` also counts
  queued stop signals.
- **Test:** `test_wake_up_connection_passes_a_closed_gate` in `tests/system/test_wake_up_connection.py`.
