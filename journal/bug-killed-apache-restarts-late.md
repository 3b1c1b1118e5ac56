# After SIGKILL of its main process, Apache restarts only after stop_timeout

- **Found by** a model tester at d39afa2.
- **Symptom.** Its workers stayed for 60 s.
- **Cause.** `KillMode=mixed` was applied only after a crash.
- **Fix.** It applies whenever a signal has killed the main process.
- **Test.** `test_mixed_kill_mode_kills_a_busy_worker_after_a_crash[KILL]`.
