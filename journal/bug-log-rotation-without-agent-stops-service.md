# Log rotation without agent stops service

Found by an independent model tester at fde8cb0.

If a build file differs on disk (here only nginx.conf's modification time), a handled signal that
reloads nothing, such as logrotate's SIGUSR1, stops exempt clients while the agent is away. Observe
mode is not affected.

Cause: src/supervisor/linux/service_run.cpp:298 clears the build flag for any handled external
signal. The build is unchanged afterwards, but BuildFlag::set_build creates a new flag, which only
the agent can give to the guard.

In 0.4.0: No: a regression.

Fix: The supervisor sets the same flag again if the build is unchanged. Only the agent used to wake
held clients, so the guard now polls the flag while a client waits for it.

Tests: `test_signal_that_reloads_nothing_needs_no_agent` and
`test_client_that_arrives_with_such_a_signal_needs_no_agent`.
