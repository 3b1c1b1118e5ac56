# A back end is terminated while ExecStop= still needs it

- **Found by** a model tester at 1a22977. A regression against 0.4.0.
- **Symptom.** A stop script ended the front end and then told the back end to flush, which was dead by then. SIGKILL
  for `$MAINPID` ended every process.
- **Cause.** `$MAINPID` was the tracer, so it could not end before the others, and had to signal them itself. systemd
  signals nothing during `ExecStop=`. Merely waiting [lost data](bug-stop-script-awaits-supervisor.md).
- **Fix.** `$MAINPID` is a `MainProcessProxy`, which ends with the main process. The supervisor then only traces the
  others. Cost: one more process in each unit. Limits: without `TOCSIN_KILL_MODE` the supervisor must find the stop
  command, which needs cgroup v2. Unless that variable is `control-group`, a listening process that outlives the main
  one still gets the supervisor's signal. After a crash, a command of another user is recognised only in a unit that
  runs as root.
- **Test.** `test_stop_script_flushes_a_writer_after_the_main_process_has_ended`,
  `test_writer_outlives_the_main_process_of_the_unit`.
