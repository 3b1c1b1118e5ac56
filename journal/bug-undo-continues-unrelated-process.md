# `--undo` continued a process that had reused a held process's ID

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** An unrelated stopped process ran again.
- **Cause.** The stored start time was not compared.
- **Fix.** The hold stores the start time in the unit of `/proc`, and the loader compares it.
- **Cost.** None.
- **Test.** `tests/observer/linux/benign_runs_test.cpp`: `removal_does_not_continue_another_process_with_the_id_of_a_hold`.
