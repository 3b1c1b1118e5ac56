# After a crash the workers get SIGTERM instead of the unit's KillSignal=

- **Found by** a model tester at 1a22977.
- **Symptom.** A worker that saves on SIGINT lost its confirmed writes.
- **Cause.** The supervisor did not know that setting.
- **Fix.** `adopt` records it as `TOCSIN_KILL_SIGNAL` for `KillMode=control-group`, and all survivors of the main
  process get that signal.
- **Limits.** They get `stop_timeout`, not the unit's `TimeoutStopSec=`.
- **Test.** `test_worker_gets_the_kill_signal_of_its_unit`.
