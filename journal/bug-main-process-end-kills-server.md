# The end of a wrapper killed its server, and the end of a server went unnoticed

- **Found by** independent model testers at a488f1a (`wrapper_death_kills_saving_server`,
  `postgresql_killed_during_long_recovery`, `exited_server_shown_as_serving`).
- **Symptom.** SIGKILL during a final save or a long recovery; a dead server shown as serving.
- **Cause.** Any failure of the main process ended the run with SIGKILL, and any clean exit counted as daemonising.
  Nothing watched the listener.
- **Fix.** `ServiceProcesses` tracks the server and the main process. Only the server's crash kills; otherwise
  survivors get one SIGTERM and `stop_timeout`. A successor must have the listener and the server's program.
  `ListenerWatch` notices a closed listener, which is reported and ends in a restart.
- **Cost.** Where processes survive, a restart takes as long as they need to stop, plus 2 s after a clean exit. The
  supervisor checks the listener five times a second. A fork of the server that keeps the listener, has no client and
  never accepts still passes for a successor.
- **Test.** `tests/system/test_supervision.py`: the tests of a killed wrapper, a launcher that gives up, a job with
  the listener and a closed listener.
