# The unit's watchdog kills a worker during its save

- **Found by** a model tester at 1a22977.
- **Symptom.** After the main process had ended, the others got SIGABRT within `WatchdogSec=`, and lost confirmed
  writes.
- **Cause.** systemd stops the watchdog at that point. Under `tocsin exec` the unit stayed active.
- **Fix.** The supervisor sends `WATCHDOG=1` while it stops a run, and for up to 90 s until the next one listens.
- **Test.** `test_watchdog_does_not_end_a_save_that_follows_the_main_process`.
