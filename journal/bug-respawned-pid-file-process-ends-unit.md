# A unit ends with the process of `PIDFile=`, although its parent starts it again

- **Found by** a model tester after 504455cf, which caused it.
- **Symptom.** Below a loop in the manner of mysqld_safe, a restart of the server ended the unit.
- **Cause.** That process was the main one, whose end is the unit's. systemd does not notice the end of another parent's child.
- **Fix.** Outside a stop, its topmost ancestor becomes the main process until the file names a living process again.
- **Test.** `test_unit_survives_the_respawn_of_the_process_of_the_pid_file`.
- **Correction.** A model tester at cab99701 found that `$MAINPID` then outlived a stop signal other than SIGTERM. A running
  `ExecStop=` now counts as a stop: `test_stop_command_sees_the_end_of_the_process_of_the_pid_file`.
