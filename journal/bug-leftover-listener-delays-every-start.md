# A job that holds the listener delays every start

- **Found by** a model tester at 88ed9e58. A regression from 7b4a51b5.
- **Symptom.** With `KillMode=process`, each later restart was an outage of `stop_timeout`.
- **Cause.** The job's supervisor kept `ListenerLock`, and each successor had a deadline of its own.
- **Fix.** The holder releases the lock `stop_timeout` after the end of `$MAINPID`. The first restart still waits.
- **Test.** `test_job_that_holds_the_listener_delays_only_one_restart`.
