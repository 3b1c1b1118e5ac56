# A launcher's port probe leaves a host without a filter

- **Found by** a model tester at 1a22977c. Version 0.4.0 has it too.
- **Symptom.** A launcher listens, closes, waits and executes the server. Every check is inconclusive, and status has no warning.
- **Cause.** A replica counts as started at its first `listen`.
- **Open.** No fix was attempted.
- **Expected failure.** The scenario `launcher_port_probe_prevents_filter` in `tests/known_bugs`.
