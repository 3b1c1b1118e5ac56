# With an empty store or a new name, a restarted service stays stopped for good

- **Found by** an independent model tester at 14498a48.
- **Symptom.** After any filter: stop the agent and the service, empty the store or rename the table, and start both. The service stayed stopped at its `execve`, also in observe mode.
- **Cause.** A cycle. A new observer keeps its predecessor's holds until the agent sends filters, the agent sends none without a build, and a held process gets no build.
- **Fix.** An agent without filters sends each observer an empty update that keeps other filters. An observer that has filters ignores it, and a new one ends the holds.
  Input still waits for the build, as after a boot.
- **Test.** `tests/system/test_start_without_a_build.py`.
