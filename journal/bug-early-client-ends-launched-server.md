# An early client ends a server that a launcher has started

- **Found by** an independent model tester at 257a65a.
- **Symptom.** If a client connected before the launcher exited, or the launcher did not call `setsid`, the unit ended 2
  s later.
- **Cause.** Another program succeeded the server only with its own session and without any connection.
- **Fix.** It also succeeds if it uses the listener: it waits for input on it, or has a connection that it did not
  inherit at `execve`. The search is repeated for 2 s. A server in the launcher's session that needs longer to use the
  listener cannot be told from a job, and is still stopped.
- **Test.** `test_launched_server_outlives_its_launcher`.
