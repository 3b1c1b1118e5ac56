# A released backlog skipped screening

Found by independent model testers at a488f1a: `backlog_skips_screening`.

**Symptom.** Variants that had waited for a rejoining host killed its service.

**Cause.** The backlog counted as overload, which permits skipping.

**Fix.** Input that waited for the gate or a restart never skips for overload, nor does the input behind it.

**Tests.** `screens_a_backlog_that_the_gate_has_released`.
