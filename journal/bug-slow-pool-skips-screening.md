# One client with eight slow connections started an overload

Found by a model tester at 6e221730.

**Symptom.** A new address sent CPU-bound requests until it was clean and skipped screening. Its usual-looking variant then restarted the service.

**Cause.** Since 6e221730 the wait of long sessions counts as an overload, even if a replica is no slower than the live service.

**Fix.** Such input counts only once it has waited eight times as long as the live service took for the session's previous reply. pgbench with plain or prepared statements still has no transaction later than 2 s.

**Cost.** Screening can slow a pool down about ninefold before it skips.

**Limit.** A client can still start an overload with requests that only screening makes slow, as pgbench does. By reading, so can fast requests that share their rounds with slow ones. That costs one restart, after which the rule no longer applies.

**Test.** `test_slow_requests_of_one_client_do_not_let_its_variant_skip_screening`.
