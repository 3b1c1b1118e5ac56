# The warning of an unexplained crash disappeared by itself

Found by independent model testers at a488f1a: `crash_warning_lost`, `crash_warning_lost_at_reload`, both `reload-clears-crash-warning`.

**Symptom.** A reload, a new build or a restart cleared it.

**Cause.** It lived in the detector, which each of those replaces.

**Fix.** It is part of the saved incident history, which only `alert acknowledge` clears. Earlier versions ignore the new field.

**Tests.** `test_crash_warning_lasts_until_it_is_acknowledged`.
