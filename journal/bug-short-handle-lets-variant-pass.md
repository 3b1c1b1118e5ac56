# A variant passed after an unrelated short handle

Found by a run of `benchmarks.protected_load` against version 0.4.0.

**Symptom.** In a flood of 4,000 variants, one restarted `shipments` in 7 of 9 runs. This was a regression of the fix for guessed numbers.

**Cause.** The session had used a handle of under eight digits that the exploit did not need. The replica refused a shifted one and closed the connection, and the rest still hit on a new one. So the handle counted as a quantity and was no longer translated, which made every hit inexact.

**Fix.** A probe in which the replica closes the connection shows that the number is a handle.

**Tests.** `blocks_a_hit_after_a_short_handle_that_the_exploit_does_not_need`.
