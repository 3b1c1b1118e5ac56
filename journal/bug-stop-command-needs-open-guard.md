# A closed gate held the request of a unit's stop command

- **Found by** a model tester at b78bf57. Version 0.4.0 has it too.
- **Symptom.** `ExecStop=` asks the service through its port to save. Behind a closed gate it timed out, and SIGTERM lost confirmed writes.
  The held request then stopped the next run.
- **Cause.** The guard held that request like any input.
- **Fix.** Every 250 ms the supervisor lists the sockets of the stop command's processes in the memory that it shares with the guard, so no
  agent is needed. A waiting TCP connection from such a socket skips the gate and screening. It connects only while the current supervisor
  lists it, and is otherwise reset. The control group alone was rejected as evidence: a proxy in the unit can relay remote input.
- **Open.** These are still held, and can reach the next run:
  - A command whose descriptors the supervisor may not read, as with `ExecStop=+` and `User=`. It looks like any other process of that user in the unit.
  - A command that closes its socket without awaiting a reply. A closed socket has no owner, so it looks like any local client that completed its input during the hold.
  - By reading: a UDP request, whose source can be forged, and a stop after the build has changed while the agent was absent.
- **Limit.** A server that serves one client at a time reads no stop request while it waits for another client's held input.
- **Test.** `tests/system/test_stop_command_gate.py`. `test_unobservable_stop_command_passes_a_closed_gate` is an expected failure.
