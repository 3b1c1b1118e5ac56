# A patch that stalled an old alert closed its service

- **Found by** an independent model tester.
- **Symptom.** If the patched service slept on the old exploit, it stayed closed for 75 s, also after each restart of
  the agent.
- **Cause.** A timeout may be the host's fault, so the overlay repeated the check while the gate waited.
- **Fix.** A check ends as soon as a sleep is certain to outlast `replay_timeout`. That counts as a limit of the
  replica, which is not retried.
- **Test.** `test_patch_that_stalls_an_old_alert_does_not_keep_the_service_closed` in `tests/system/test_proofs.py`.
