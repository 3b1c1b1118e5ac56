# A back end is terminated while ExecStop= still needs it

- **Found by** a model tester at 1a22977. A regression against 0.4.0.
- **Symptom.** A stop script ended the front end and then told the back end to flush, which was dead by then.
- **Cause.** The end of the main process led to SIGTERM for the others. systemd signals nothing during `ExecStop=`.
- **Fix.** The supervisor finds that command among the unit's processes, and waits for it. Cost: survivors of an exit
  get SIGTERM 0.5 s later.
- **Limits.** The wait lasts at most `stop_timeout`, and needs cgroup v2. After a crash, a command of another user is
  not waited for unless the unit runs as root. A script that ends the server directly and then waits for `$MAINPID`
  waits that long if other processes remain, and its SIGKILL of `$MAINPID` ends them too. **Open:** after `kill
  $MAINPID` the survivors get SIGTERM at once. Waiting there was tried, and [lost
  data](bug-stop-script-awaits-supervisor.md).
- **Test.** `test_stop_script_flushes_a_writer_after_the_main_process_has_ended`. Its `[main-pid]` case is an expected
  failure.
