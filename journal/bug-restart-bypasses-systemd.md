# `service restart` bypassed the unit's stop procedure

- **Found by** independent model testers at a488f1a (`postgresql_restart_ends_in_sigkill`,
  `redis_unit_stuck_after_service_restart`).
- **Symptom.** PostgreSQL refused clients for 60 s and was killed. The Redis unit stayed deactivating.
- **Cause.** The supervisor restarted the service inside the unit: `ExecStop=` did not run, the guard kept forwarding,
  and `STOPPING=1` reached systemd.
- **Fix.** As root, the command runs `systemctl restart`. Other restarts first make new clients wait, and
  `NotificationRelay` withholds `STOPPING=1`. It also drops `MAINPID=`, after which systemd missed the service's
  death.
- **Cost.** The command waits, and dependent units restart too. `NOTIFY_SOCKET` names an abstract socket, which a
  security policy must allow.
- **Tried.** `systemctl restart` alone left the unit stuck for a caller that is not root.
- **Test.** `tests/system/test_supervised_units.py`: `test_service_restart_leaves_the_unit_active`;
  `tests/system/test_supervision.py`: `test_new_clients_wait_for_the_next_run_during_a_restart`.
