# A restart of the guard fails a unit's stop command

- **Found by** the [review of changed tests](review-of-changed-tests-0.5.md), in a model tester's scenario.
- **Symptom.** `systemctl restart tocsin-guard tocsin UNIT` lost the writes that `ExecStop=` saves through the port.
- **Cause.** `systemctl` queues the jobs one by one, so the guard stopped before the ordering could apply.
- **Fix.** The guard's own `ExecStop=` waits 0.5 s, and then while a service that is ordered after the agent has a stop
  pending, for at most 60 s. It serves meanwhile. A stop command that starts while no guard runs still fails.
- **Test.** `test_restart_of_the_guard_waits_for_a_stop_command`.
