# A stop misses the successor of a draining main process

- **Found by** a model tester at dc084b05. With `PIDFile=`, a regression against 0.4.0.
- **Symptom.** With `KillMode=mixed`, the old process got SIGTERM, and its successor was killed before it saved.
- **Cause.** The PID file was read only once, and `MAINPID=` did not apply while the old process ran.
- **Fix.** Both are applied again before a stop's signal is forwarded. Other signals still go to the old process until
  it ends, because a reload command may signal `$MAINPID` a second time to end it.
- **Test.** `test_stop_reaches_the_successor_of_a_draining_main_process`.
