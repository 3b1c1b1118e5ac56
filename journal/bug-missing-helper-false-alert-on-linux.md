# A request for an absent tool gives a false alert on Linux

- **Found by** a model tester at 0ed5287a. Version 0.4.0 has it too.
- **Symptom.** A service that copies a tool's name only after `posix_spawn` has started it gets a filter for a long, unknown name.
- **Cause.** A skipped `execve` exited with status 0 or 1, and never returned `ENOENT`.
- **Fix.** A [real run](verdicts.md) fails for a name that the directories of `PATH` lack. For another directory, the proof is repeated
  with a failed call if the file name holds the overflowing bytes.
- **Test.** `test_long_name_of_an_absent_program_is_no_overflow` in `tests/system/test_helper_proofs.py`.
