# A back end is terminated while ExecStop= still needs it

- **Found by** a model tester at 1a22977. A regression against 0.4.0.
- **Symptom.** A stop script ended the front end and then told the back end to flush, which was dead by then.
- **Cause.** The end of the main process led to SIGTERM for the others. systemd signals nothing during `ExecStop=`.
- **Fix.** The supervisor finds that command among the unit's processes, and waits for it, also after `kill $MAINPID`.
  Cost: survivors of an exit get SIGTERM 0.5 s later, and a script that waits for `$MAINPID` while other processes
  remain takes `stop_timeout`.
- **Limits.** The wait lasts at most `stop_timeout`, and needs cgroup v2. After a crash, a command of another user is
  not waited for unless the unit runs as root.
- **Test.** `test_stop_script_flushes_a_writer_after_the_main_process_has_ended`.
