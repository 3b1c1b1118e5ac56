# Closed listener interrupts unit stop

Found by an independent model tester at fde8cb0.

KillSignal=SIGINT, TimeoutStopSec=10min, a save of 65 s: the supervisor sends SIGTERM 60 s after the
listener closes. 20 confirmed writes are lost, and the service starts again in the deactivating unit
and serves stale data. By reading, a long ExecStop= takes the same path.

Cause: src/supervisor/linux/supervisor.cpp:129-137 treats the closed listener as an outage, because
only SIGTERM sets is_terminating; broadcast_stop_time_ and STOPPING=1 are not consulted.

In 0.4.0: No: a regression.

Fix: In its own unit, a running server is not restarted for a closed listener.

Test: `test_unit_stop_by_sigint_is_final`.
