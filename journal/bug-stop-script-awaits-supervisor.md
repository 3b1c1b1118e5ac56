# A stop script that waits for $MAINPID loses writes

- **Found by** a model tester at d39afa2. A regression against 0.4.0.
- **Symptom.** The script and the supervisor waited for each other, and the script's SIGKILL then ended a worker without
  SIGTERM.
- **Cause.** After `kill $MAINPID`, the supervisor withheld the survivors' SIGTERM while `ExecStop=` ran.
- **Fix.** That part of [the fix](bug-supervisor-preempts-stop-script.md) is undone.
- **Test.** `test_worker_saves_if_the_stop_script_waits_for_the_main_process`.
