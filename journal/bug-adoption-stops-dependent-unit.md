# The extra restart of `adopt --apply` leaves a dependent unit stopped

- **Found by:** A model tester at 501d1273. A regression of ec06e98a: 0b26e6f7 passes. Version 0.4.0 leaves the unit stopped too.
- **Symptom:** A unit has the fixed ports 7000 and 50051. Another has `Requires=` and `After=` on it, `Restart=always`, and takes 3 s to start.
  `service adopt --apply` prints "Applied" and exits with 0, but the dependent unit is `failed` and stays so. With port 7001 it runs.
  T19 promises a restart of the unit, which keeps its dependent units running.
- **Cause:** The restart in `probe_ephemeral_sockets` (`src/adoption/linux/ephemeral_ports.cpp`) propagates to the dependent unit, and does not wait for it.
  About 0.3 s later `apply_adoption` calls `list_dependent_units`, whose `systemctl is-active` omits a unit that is still starting.
  `hand_over_ports` then stops it, and nothing starts it.
- **Fix:** `adopt` lists the dependent units [before any restart](bug-adoption-stops-retrying-dependent-unit.md).
- **Test:** `test_dependent_unit_outlasts_the_probe_of_a_port`.
