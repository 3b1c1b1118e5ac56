# `service restart` held the shutdown client of a wrapper's `trap`

- **Found by:** A developer, as a limit of [an earlier fix](bug-restart-holds-wake-up-connection.md). Version 0.4.0 saves the data in a restart.
- **Symptom:** With `service_port`, a wrapper's `trap` runs a client such as `redis-cli shutdown`. The server was killed at `stop_timeout`
  and lost its confirmed record. The held request then stopped the next run. This broke V1.
- **Cause:** Since 021fc087 the supervisor reports the stop before it sends SIGTERM, so the guard has no back end.
- **Attempt:** Omitting that report if the main process is not the server and handles SIGTERM saved the record. But with
  `trap 'kill $!'` and a server that keeps its listener open for 1 s, new clients were reset, as in 0.4.0, so it was undone.
- **Fix:** If a process without the listener connects to the service's port during a restart, the supervisor repeats its last
  `RunningService` report. The connection passes the gate and the filters like any other. By hand, Redis under `bash` and `sh` kept its
  data over three restarts, and ten clients of the `kill` wrapper still waited for the next run.
- **Cost:** From that connection on, other new clients also reach the stopping server and may be reset, as in 0.4.0. The event log has
  a second `service_started` with the same `pid`.
- **Open.** A reload that restarts the service still loses the record, as 0.4.0 does. By reading, so do a stop of the agent and a closed gate.
- **Test:** `test_shutdown_client_of_a_wrapper_reaches_the_server`. Its `reload` case is an expected failure.
- **Retest at c29220a0:** With six writers and a PROXY header, 0 of 7,982 confirmed writes were lost. If the server dies after the release, status says
  `serving` for about 7 s. SIGTERM to the agent during the restart loses the unsaved records. Neither has a fix or a test.
