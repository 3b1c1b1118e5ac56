# A crash kills a writer that ignores SIGTERM to drain its pipe

- **Found by** a model tester at 1a22977.
- **Symptom.** The confirmed records in the pipe were lost.
- **Cause.** The run ended at once if all survivors ignored SIGTERM.
- **Fix.** They are waited for like the others, until `StallDetector` finds that none has run for 10 s or has a
  connection. Cost: an idle job that ignores SIGTERM delays the restart by 10 s, and a busy one by `stop_timeout`.
- **Second fix.** In a unit, a process that waits for a timer gets `stop_timeout`, as systemd would wait for it too
  (`test_writer_that_ignores_sigterm_saves_after_a_long_sleep`). Cost: a sleeping job delays the restart by that time.
- **Third fix.** Outside a unit such a writer was killed after 10 s of sleep. A timer that is shorter than `stop_timeout`
  now prevents that (`test_sleeping_job_that_ignores_sigterm_saves_after_a_crash`). Cost: a job that repeats such a sleep
  delays the restart by `stop_timeout`.
- **Test.** `test_writer_that_ignores_sigterm_drains_its_pipe_after_a_crash`.
