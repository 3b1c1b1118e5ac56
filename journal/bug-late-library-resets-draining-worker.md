# A library loaded on demand resets a draining worker

- **Found by** a model tester at 88ed9e58.
- **Symptom.** With `KillMode=process`, a restart reset the worker's connection although no file had changed.
- **Cause.** The agent compared the runs' build IDs, which include such libraries.
- **Fix.** `is_same_installation` accepts a code file that only one run has, if it is the installed version.
- **Tests.** `test_late_library_of_one_run_keeps_the_connection_of_a_worker`,
  `test_upgrade_of_a_late_library_resets_the_connection_of_a_worker`, `test_worker_of_the_previous_run_gets_a_new_execution_filter`.
- **Limit.** A library in a directory that the agent cannot search still counts as a change.
