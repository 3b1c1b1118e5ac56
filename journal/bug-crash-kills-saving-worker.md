# A crash of the main process kills a worker before it saves

- **Found by** an independent model tester at 257a65a.
- **Symptom.** After a crash of the main process, a worker lost the writes that it had confirmed. Under systemd it gets
  SIGTERM and saves them.
- **Cause.** The run ended at the crash, which gave every process SIGKILL.
- **Fix.** The other processes get SIGTERM and `stop_timeout`, while new clients wait. Those that have
  [stalled](bug-survivors-delay-crash-restart.md) are not waited for.
  Cost: the restart takes as long as the slowest worker's stop.
- **Test.** `test_worker_saves_after_a_crash_of_the_main_process`,
  `test_job_that_ignores_sigterm_does_not_delay_the_restart_after_a_crash`.
