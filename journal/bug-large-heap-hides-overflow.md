# An overflow in a large heap gave no alert

- **Found by:** a model tester at dc084b05.
- **Symptom:** With 2.1 million allocations, status only warned of the crash.
- **Cause:** The walk ended after 2 million chunks, and the heap counted as intact.
- **Fix:** Only the walk after a replay without a crash keeps that bound, so an overflow beyond it that crashes nothing
  is still missed.
- **Test:** `test_overflow_behind_two_million_allocations_gives_a_filter` in `tests/system/test_replica_equivalence.py`.
