# A heap copy that started in another allocation passed

- **Found by:** independent model testers at a488f1a (`heap-offset-variant-reaches-marker`).
- **Symptom:** `memcpy(buffer + offset, ...)` replaced a pointer in a neighbour, although the bug was `covered`.
- **Cause:** The check took the allocation from the first byte written.
- **Fix:** A hook at the addition that computes the proven copy's destination records the pointer. If that starts an
  allocation, the copy must start inside it. Other pointers do not count, because compilers bias them out of their
  objects. Still open: an addition in another function or before a join of paths, a pointer into the middle of an
  allocation, and single stores.
- **Test:** `test_heap_write_at_a_client_offset_stays_in_its_allocation` in `tests/system/test_check_accuracy.py`. The
  rest: `test_heap_offset_that_a_caller_adds_is_checked` in `tests/system/test_check_gaps.py`, an expected failure.
