# Apache and dnsmasq are down for 60 s after a crash

- **Found by** a model tester at 1a22977. A regression against 0.4.0.
- **Symptom.** Apache's workers, and dnsmasq's child for an idle TCP client, did not end on SIGTERM.
- **Cause.** The supervisor waited `stop_timeout` for every survivor. Apache's unit has `KillMode=mixed`, with which
  systemd kills them at once.
- **Fix.** `adopt` and the examples record that mode as `TOCSIN_KILL_MODE=mixed`, and the supervisor applies it after a
  crash. Without it, survivors that wait for no timer lose their clients' connections after 2 idle seconds, and are
  killed after 10 if they have no other connection.
- **Limits.** A survivor that stays busy delays the restart by `stop_timeout`, as it does under systemd.
- **Test.** `test_apache_workers_do_not_delay_the_restart_until_stop_timeout`,
  `test_mixed_kill_mode_kills_a_busy_worker_after_a_crash`,
  `test_silent_client_does_not_delay_the_restart_after_a_crash`.
