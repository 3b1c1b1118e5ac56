# A change from observe to enforce mode crashed the guard

Found by independent model testers at a488f1a: `observe_to_enforce_crash`.

**Symptom.** A reload under load ended the guard and every connection.

**Cause.** A session whose background run was unfinished got a second screening job.

**Fix.** A session has one screening job.

**Tests.** `survives_a_change_to_enforce_mode_during_a_background_run`.
