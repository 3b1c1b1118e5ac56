# `tocsin exec` changed the signals and the exit of its service

- **Found by** independent model testers at a488f1a (`sigterm_delivered_twice`, `reload_signals_background_jobs`,
  `thread_dump_disables_restarts`, `samba_stays_down_after_service_restart`, `killed_service_not_restarted`,
  `sigpipe_no_longer_ignored`, `watchdog_kills_adopted_service`, `exec_aborts_on_full_log_disk`,
  `dependent_units_start_too_early`, `nginx_binary_upgrade_fails`).
- **Symptom.** Lost flushes, killed jobs, and units that stayed down or started early. SIGALRM, SIGABRT and real-time
  signals killed the service, and SIGTTIN stopped the supervisor.
- **Cause.** The supervisor handled eight signals, sent them to every orphan, shared the service's process group,
  reset dispositions and turned a fatal signal into a status.
- **Fix.** `SignalRelay` forwards every catchable signal to the main process, unless an idle witness process shows
  that systemd has sent it to the whole unit. That needs no new `KillMode=`, and holds for `sigwait` too. The service
  gets its own session, the inherited dispositions and its own `WATCHDOG_PID`. A fatal signal is raised again. The
  supervisor sends `READY=1` when a launcher exits.
- **Cost.** One more process in each unit. A signal from systemd to the main process alone waits 250 ms under
  `ProtectProc=`. Callers see death by SIGTERM instead of status 0. Forking units need a new drop-in file for
  readiness.
- **Test.** `tests/system/test_supervised_units.py` compares five kinds of unit before and after adoption;
  `tests/system/test_supervision.py` has the `test_exec_` tests.
