# A heap overflow under jemalloc has no proof (open)

- **Found by** a review; the manual listed it as a limit.
- **Symptom.** An overflow into the next allocation crashes the service without an alert, unless it hijacks a branch.
- **Cause.** The proof needs glibc's chunk headers, and jemalloc has none between allocations.
- **Fix.** None was attempted. It needs the bounds of each allocation from the allocator itself.
- **Test.** `test_heap_overflow_under_jemalloc_is_proved` in `tests/system/test_open_proof_bugs.py` is an expected
  failure.
