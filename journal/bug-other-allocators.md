# A heap overflow under jemalloc has no proof (open)

- **Found by** a review; the manual listed it as a limit.
- **Symptom.** An overflow into the next allocation crashes the service without an alert, unless it hijacks a branch.
- **Cause.** The proof needs glibc's chunk headers, and jemalloc has none between allocations.
- **Attempt.** Replicas preloaded `libc.so.6`, so that glibc's `malloc` replaced jemalloc's. The test passed, but a correct
  service got a false alert: it fills `malloc(33)` up to `nallocx(33, 0)`, which is 48 bytes, where glibc gives 40. An alert
  for its benign request was `verified`, and is `refuted` without the attempt. The attempt was removed.
- **Fix.** None. It needs the bounds of each allocation from the allocator itself.
- **Test.** `test_heap_overflow_under_jemalloc_is_proved` in `tests/system/test_open_proof_bugs.py` is an expected
  failure.
