# A crash kills a writer that ignores SIGTERM to drain its pipe

- **Found by** a model tester at 1a22977.
- **Symptom.** The confirmed records in the pipe were lost.
- **Cause.** The run ended at once if all survivors ignored SIGTERM.
- **Fix.** They are waited for like the others, until `StallDetector` finds that none has run for 10 s or has a
  connection. Cost: an idle job that ignores SIGTERM delays the restart by 10 s, and a busy one by `stop_timeout`.
- **Open.** Such a writer is still killed if it sleeps for 10 s on end, since an idle job must not delay the restart.
  `test_writer_that_ignores_sigterm_saves_after_a_long_sleep` is an expected failure.
- **Test.** `test_writer_that_ignores_sigterm_drains_its_pipe_after_a_crash`.
