# `adopt --undo` of an invalid table loses writes

- **Found by** a model tester at b78bf57a.
- **Symptom.** The guard's listener closed before `ExecStop=` could use it.
- **Cause.** The unit stopped first only if the agent accepted the file with that table.
- **Fix.** It also stops first if the remainder passes `check_config_files` and the agent answers.
- **Test.** `test_stop_command_reaches_the_service_during_the_undo_of_an_invalid_table`.
