# Open: a closed gate holds the request of a unit's stop command

- **Found by** a model tester at b78bf57. Version 0.4.0 has it too.
- **Symptom.** `ExecStop=` asks the service through its port to save. Behind a closed gate it times out, and SIGTERM loses confirmed writes.
- **Cause.** The guard holds that request like any input.
- **Not fixed, and no code was tried.** The guard would have to tell the stop command from other local clients, which can relay remote input.
  The peer's control group is a candidate, but a `command` service shares its group with the agent.
- **Test.** The scenario `stop_command_needs_open_guard` is an expected failure.
