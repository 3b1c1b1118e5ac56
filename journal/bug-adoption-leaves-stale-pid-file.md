# An adopted daemon cannot start after a crash, because its PID file remains

- **Found by** a model tester at 1a22977.
- **Symptom.** The unit stayed failed after one SIGKILL or SIGSEGV.
- **Cause.** The drop-in file clears `PIDFile=`, so systemd no longer removed the file.
- **Fix.** `adopt` adds an `ExecStopPost=` that removes it. Older drop-in files need that line.
- **Test.** `test_pid_file_is_removed_when_the_unit_ends`.
