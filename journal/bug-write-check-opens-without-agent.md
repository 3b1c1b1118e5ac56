# Without the agent, a file-write filter lets a client choose the path

- **Found by:** an independent model tester, as a regression of 3ad24a9a.
- **Symptom:** With the agent stopped, a variant of a proven write to an absolute path creates its file.
- **Cause:** A service that stopped without the agent got `EACCES` on its own save, and lost acknowledged records. That fix let an unfamiliar write run while the agent is away,
  on the assumption that the closed gate admits no input. It admits `exempt_networks`, and clients in the service's cgroup.
- **Fix:** The observer reads the capture itself, and the write runs only if no input of the last 10 s names its path. That is the test by which the agent's review selects sessions.
- **Rejected:** Refusing the write after any input. A stop command such as `redis-cli SHUTDOWN` is input, and its save would fail again.
- **Test:** `test_unheld_client_chooses_no_absolute_path_without_the_agent`.
- **Cost:** The observer is root, and in this state it runs the decoders of `effects/` on client input. Each such write costs a scan of the rings.
- **Left:** Input inside TLS, and a proxied service with a guard that outlives its agent.
