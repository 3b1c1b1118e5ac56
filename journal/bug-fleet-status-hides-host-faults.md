# `fleet status` hid faults of the host itself

Found by independent model testers at a488f1a: `fleet_status_hides_dead_guard`, `missed_key_replacement_is_silent`.

**Symptom.** A host without a guard, or with a former operator key, showed as PROTECTED only.

**Cause.** The self report had only the services' warnings, and a roster of another signer was only logged.

**Fix.** It also has the host's warnings and a failed poll of the guard. A newer roster of another signer is a warning until a roster is adopted. A hostile peer can cause that warning too.

**Tests.** `test_fleet_status_shows_a_warning_of_the_host`, `test_host_that_missed_a_new_operator_key_warns`.
