# A reload signals the shell above the process of PIDFile=

- **Found by** a model tester at b78bf57a.
- **Symptom.** SIGHUP ended that shell, and with it the unit.
- **Cause.** The server's topmost ancestor counted as the main process.
- **Fix.** `adopt` passes the path in `TOCSIN_PID_FILE`, and the process that it names is the main one.
- **Test.** `test_reload_reaches_the_process_of_the_pid_file`.
