# Successor with other name is killed

Found by an independent model tester at fde8cb0.

A server that hands its listener to a binary of another file name (symlink server-1.0 -> server-1.1)
and exits with 0 is terminated 2 s later. The unit ends `inactive`, so Restart=on-failure does not
act. With `--launcher` (a launcher listens, starts the server and exits, as spawn-fcgi does), `adopt
--apply` reports success and the service is then down.

Cause: src/supervisor/linux/service_processes.cpp:101 rejects a successor with another file name,
although it holds the listener, has called execve and has its own session.

In 0.4.0: No: a regression, in both variants.

Fix: A process that holds the listener also succeeds the server if it has the same command name, or
another session and no client connection.

Test: `test_server_inherits_the_listener_from_a_launcher_with_another_name`.
