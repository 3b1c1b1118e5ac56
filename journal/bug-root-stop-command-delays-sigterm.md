# A stop command that runs as root delays SIGTERM

- **Found by** a model tester at 88ed9e58. A regression from ae11ea27.
- **Symptom.** With `User=` and `PermissionsStartOnly=yes`, a stop took 5 s or timed out.
- **Cause.** `--flush-signals` ran as root, so the supervisor could not send it the reply signal.
- **Fix.** As root, the command takes the user ID of `$MAINPID`.
- **Test.** `test_stop_command_that_runs_as_root_does_not_delay_sigterm`.
