# A crash during ExecStop= restarts the service

- **Found by** a model tester at b78bf57a.
- **Symptom.** The stop timed out, and the second instance lost its writes.
- **Cause.** `handle_end` did not look for a stop command.
- **Fix.** It does, and the unit ends with the crash. A command with the prefix `+` is recognised only in a unit that
  runs as root.
- **Test.** `test_crash_during_the_stop_command_is_final`.
