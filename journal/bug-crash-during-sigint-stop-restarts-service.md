# Crash during sigint stop restarts service

Found by an independent model tester at fde8cb0.

KillSignal=SIGINT: a server that aborts at the end of its stop procedure starts again, serves until
TimeoutStopSec=, and gets SIGKILL. 44 and 53 confirmed writes were lost.

Cause: src/supervisor/linux/supervisor.cpp:142 no longer makes SIGINT or SIGQUIT final, and :211
ignores broadcast_stop_time_.

In 0.4.0: No: a regression.

Fix: A signal that systemd pairs with SIGCONT is the unit's stop, and is final.

Test: `test_unit_stop_by_sigint_is_final`.
