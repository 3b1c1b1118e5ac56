# A closed gate held the request of a unit's stop command

- **Found by** a model tester at b78bf57. Version 0.4.0 has it too.
- **Symptom.** `ExecStop=` asks the service through its port to save. Behind a closed gate it timed out, and SIGTERM lost confirmed writes.
  The held request then stopped the next run.
- **Cause.** The guard held that request like any input.
- **Fix.** Every 250 ms the supervisor lists the sockets of the stop command's processes in the memory that it shares with the guard, so no
  agent is needed. A waiting TCP connection from such a socket skips the gate and screening. It connects only while the current supervisor
  lists it, and is otherwise reset. The control group alone was rejected as evidence: a proxy in the unit can relay remote input.
- **Second fix.** With `ExecStop=+` or `PrivateUsers=`, the supervisor can read neither the command's environment nor its descriptors.
  `tocsin-stop-record@.service`, which stops just before the unit, now records the unit's processes. A hidden, untraced session that begins
  later is the stop command. Its sockets are those with the unit's cgroup ID (Linux 5.8) that no visible process has open.
- **Open.** These are still held, and can reach the next run:
  - A command that closes its socket without awaiting a reply. The cgroup ID was tried on such a socket with `ss --cgroup`: once the kernel has
    acknowledged the FIN, only a time-wait entry remains, without inode, user or cgroup. It then looks like that of any local client.
    A test program that queried each socket just after `accept` found the inode of 1 in 50, and the cgroup ID of all, for 41 to 45 ms. No fix was
    built on that: a busy guard misses the interval, and the control group does not tell the command from a proxy in the unit.
  - By reading: a hidden command while another process of the unit is hidden too; a UDP request, whose source can be forged; and a stop after
    the build has changed while the agent was absent.
- **Open.** While no guard runs, the stop command's connection is refused, and the writes are lost.
  - Attempt: `tocsin-stop-record@.service` started a stopped guard first. That saved the writes if the agent ran, and not otherwise, because
    the guard gets its listeners from the agent. It also reopened every public port that the operator had closed, so it was undone.
- **Limit.** A server that serves one client at a time reads no stop request while it waits for another client's held input.
- **Test.** `tests/system/test_stop_command_gate.py`. `test_unobservable_stop_command_passes_a_closed_gate[no_reply]` and
  `test_stop_command_reaches_the_service_while_no_guard_runs` are expected failures.
