# Exec in start script gets sigterm twice

Found by an independent model tester at fde8cb0.

If the unit's start script calls `tocsin exec` without the shell's `exec`, 7 and 3 of 60 stops skip
the final save (0 of 60 without Tocsin).

Cause: src/supervisor/linux/signal_relay.cpp:85 takes the parent for the manager, so :121 does not
ask the witness about systemd's broadcast, and it is forwarded again.

In 0.4.0: Yes.

Fix: The manager is the parent of the ancestor that SYSTEMD_EXEC_PID names.

Test: `test_exec_in_a_start_script_does_not_repeat_a_broadcast`.
