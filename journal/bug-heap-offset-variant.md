# A heap copy that started in another allocation passed

- **Found by:** independent model testers at a488f1a (`heap-offset-variant-reaches-marker`).
- **Symptom:** `memcpy(buffer + offset, ...)` replaced a pointer in a neighbour, although the bug was `covered`.
- **Cause:** The check took the allocation from the first byte written.
- **Fix:** A hook at the addition that computes the proven copy's destination records the pointer. If that starts an
  allocation, the copy must start inside it. Other pointers do not count, because compilers bias them out of their
  objects.
- **An addition by the caller:** A `heap-offset` check at the proven call passes the pointer to the callee's check. A
  correct program can also add the distance between two allocations, as a relative pointer does. So the check needs an
  offset of 32 bits, and is left out if the proven copy itself starts outside the pointer's allocation.
- **Open:** A caller's 64-bit offset, whose code is that of a relative pointer; another caller; an addition before a join
  of paths; a pointer into the middle of an allocation; and single stores.
- **Tests:** `test_heap_write_at_a_client_offset_stays_in_its_allocation`, `test_heap_offset_that_a_caller_adds_is_checked`
  and `test_copy_may_leave_the_allocation_of_a_biased_pointer` in `tests/system/test_check_accuracy.py`.
  `test_wide_heap_offset_that_a_caller_adds_is_checked` in `tests/system/test_check_gaps.py` is an expected failure.
