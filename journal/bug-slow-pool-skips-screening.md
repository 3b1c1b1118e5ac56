# Open: one client with eight connections can start an overload

Found by a model tester at 6e221730.

**Symptom.** A new address sends CPU-bound requests until it is clean and skips screening. Its usual-looking variant then restarts the service.

**Cause.** Since 6e221730 the wait of long sessions counts as an overload. The skip policy sees the same in pgbench: one address, eight long sessions and usual input that keeps waiting.

**Fix.** None has been tried. The rule stays because the old bug was worse: PostgreSQL stalled in plain use after an alert, whereas this costs one restart, after which the rule no longer applies.

**Test.** Expected failure: `slow_pool_skips_screening`.
