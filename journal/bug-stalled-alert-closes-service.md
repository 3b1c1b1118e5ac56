# A patch that stalled an old alert closed its service

- **Found by** an independent model tester.
- **Symptom.** If the patched service slept on the old exploit, it stayed closed for 75 s, also after each restart of
  the agent.
- **Cause.** A timeout may be the host's fault, so the overlay repeated the check while the gate waited.
- **Fix.** A check ends as soon as a sleep is certain to outlast `replay_timeout`. That counts as a limit of the
  replica, which is not retried.
- **Test.** `test_patch_that_stalls_an_old_alert_does_not_keep_the_service_closed` in `tests/system/test_proofs.py`.
- **Open.** A patch that loops still keeps the service closed for over 60 s if `replay_timeout` passes before
  `replay_cpu_limit`: with the defaults, when the replica gets under a fifth of a core. A second model reader saw that in
  2 of 48 runs, with up to six tests on two cores. The case `loop-until-timeout` is an expected failure. No fix was tried.
