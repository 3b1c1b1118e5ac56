# A wrapper that withholds SIGTERM gets its server killed

- **Found by** a developer's test of more start scripts at 6acdfb5.
- **Symptom.** With a trap and `output=$(server)`, `server & sleep 600`, or a second `wait` in dash, the server got only
  SIGKILL and did not save.
- **Cause.** The supervisor recognised a deferred trap only by a resumed `wait4` for the server's branch.
- **Fix.** If `stop_timeout` passes and the server has had no SIGTERM, it gets one and its own `stop_timeout`. Cost:
  such a stop can take twice as long.
- **Test.** `test_server_gets_one_sigterm_whatever_its_wrapper_does`.
