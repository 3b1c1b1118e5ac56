# A patch that stalled an old alert closed its service

- **Found by** an independent model tester.
- **Symptom.** If the patched service slept on the old exploit, it stayed closed for 75 s, also after each restart of
  the agent.
- **Cause.** A timeout may be the host's fault, so the overlay repeated the check while the gate waited.
- **Fix.** A check ends as soon as a sleep is certain to outlast `replay_timeout`. That counts as a limit of the
  replica, which is not retried.
- **Test.** `test_patch_that_stalls_an_old_alert_does_not_keep_the_service_closed` in `tests/system/test_proofs.py`.
- **Loops.** A second model reader saw the same closure with a patch that loops, when `replay_timeout` passed before
  `replay_cpu_limit`. Now a check at the last budget level and normal priority continues while the replica computes, for up to five timeouts.
  It reaches a limit once CPU time and sleep alone exceed the timeout. The case `loop-until-timeout` shows it.
- **Still retried:** a replica with under 4% of a core (20% if `replay_cpu_limit` exceeds the timeout), and loops on Windows.
