# A launcher's port probe leaves a host without a filter

- **Found by** a model tester at 1a22977c. Version 0.4.0 has it too.
- **Symptom.** A launcher listens, closes, waits and executes the server. Every check is inconclusive, and status has no warning.
- **Cause.** A replica counts as started at its first `listen`.
- **Fix.** A replica must still hold a private socket when it is idle. The supervisor resumes its record of the start at
  an `execve` that follows a brief, closed listener.
- **Test.** `test_host_whose_launcher_probes_the_port_gets_a_filter`.
