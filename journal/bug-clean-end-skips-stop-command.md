# Processes are signalled before ExecStop= after a clean end

- **Found by** a model tester at b78bf57a.
- **Symptom.** After SIGTERM for the main process, a writer was killed before the stop command could flush it.
- **Cause.** The supervisor applied `KillMode=` itself, while systemd did not know of the end.
- **Fix.** [The proxy](bug-supervisor-preempts-stop-script.md) ends, and systemd stops the unit. This needs
  `TOCSIN_KILL_MODE`.
- **Test.** `test_stop_command_runs_before_any_signal_after_a_clean_end`.
