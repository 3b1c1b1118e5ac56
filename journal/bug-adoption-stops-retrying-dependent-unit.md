# The extra restart of `adopt --apply` leaves a dependent unit stopped that was about to retry

- **Found by:** A model tester at 8f5dee58. A variant that 8f5dee58 misses, and a regression of ec06e98a: 0b26e6f7 passes. Version 0.4.0 was not run.
- **Symptom:** A `Type=simple` unit has the fixed ports 7000 and 50051, and listens after 1 s. Another has `Requires=` on it, exits if it cannot connect,
  and has `Restart=always` and `RestartSec=3`. `service adopt --apply` exits with 0, and the dependent unit stays `inactive`. With port 7001 it runs. This breaks T19.
- **Cause:** `probe_ephemeral_sockets` (`src/adoption/linux/ephemeral_ports.cpp`) starts the dependent unit before the service listens, so it exits and awaits its restart.
  `apply_adoption` lists the dependent units again, and `systemctl is-active` omits that one. `hand_over_ports` stops it, and nothing starts it.
- **Fix:** `adopt` lists the dependent units once, before any restart, and starts them at its end.
- **Test:** `test_dependent_unit_outlasts_the_probe_of_a_port`.
