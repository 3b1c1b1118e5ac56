# A stopped service's program cannot be overwritten, nor its volume unmounted (partly open)

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** `cp` failed with ETXTBSY and `umount` with EBUSY for as long as the agent ran, also in observe mode.
- **Cause.** Idle replicas execute the service's own inode, and the observer, the agent and the workers keep the build's files open.
- **Fix.** 0.3 s after the cgroup has become empty, the observer says so and exits, which closes all of its files. The agent then ends the pool and the screeners. After a failure the delay is 2 minutes, because a new observer would take a client's restart for an operator's.
  Not chosen: a private copy of the program. Each replica has its own root, so each start would copy it, and the volume would stay busy.
- **Test.** `test_program_can_be_overwritten_and_its_volume_unmounted`, `test_alert_during_a_stop_is_checked_before_the_next_start_serves`. Open: `test_program_can_be_overwritten_at_the_moment_of_the_stop`.
- **Cost.** A stopped service verifies no alert, and its next start records the build again. A tester measured a wait of 1.3 s instead of 0.2 s for Redis with one filter. If an exploit crashes that start before the recording has ended, its alert waits for the next start, which in observe mode may never come.
