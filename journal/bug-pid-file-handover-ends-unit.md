# A handover through `PIDFile=` ends the unit

- **Found by** a model tester at dc084b05.
- **Symptom.** A reload in which the old server died of SIGTERM was an outage.
- **Cause.** Only `MAINPID=` could name the successor of a failed main process.
- **Fix.** The PID file is read again then, as by systemd.
- **Test.** `test_process_of_a_rewritten_pid_file_succeeds_a_terminated_main_process`.
