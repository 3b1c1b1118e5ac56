# A pause after a signal counts as the unit's stop

- **Found by** an independent model tester at 257a65a.
- **Symptom.** After `systemctl kill` with HUP, STOP and CONT within 2 s, the supervisor did not restart the next crash.
- **Cause.** Any signal from systemd with a SIGCONT within 2 s counted as the pair with which it stops a unit.
- **Fix.** systemd sends that pair without sleeping, so the first signal is forgotten once systemd sleeps.
- **Test.** `test_pause_after_a_signal_is_no_unit_stop`.
