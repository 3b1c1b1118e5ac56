# A unit of two daemons ends with its server

- **Found by** a model tester at dc084b05. A regression against 0.4.0.
- **Symptom.** The other daemon was killed before it could start the server again.
- **Cause.** The supervisor took the server for the main process, where systemd finds none.
- **Fix.** For such a unit with `KillMode=control-group`, `adopt` sets `TOCSIN_NO_MAIN_PROCESS=1`. The run then lasts
  until its last process ends or its server crashes.
- **Test.** `test_unit_without_a_main_process_lasts_until_a_sibling_respawns_the_server`.
