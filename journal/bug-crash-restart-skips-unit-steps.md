# One crash leaves a unit with Restart=on-abort failed

- **Found by** an independent model tester at 257a65a.
- **Symptom.** A server found its old socket in `RuntimeDirectory=` after a crash and exited with 1. The unit stayed
  failed.
- **Cause.** The restart inside the unit skips systemd's own steps, and the status of the failed restart replaced the
  crash signal.
- **Fix.** If the run after a crash exits before it is ready or within 2 s, `tocsin exec` ends with the crash. systemd
  then applies `Restart=` with all its steps. A restart that succeeds still skips them.
- **Test.** `test_unit_restarts_if_the_restart_after_a_crash_fails`.
