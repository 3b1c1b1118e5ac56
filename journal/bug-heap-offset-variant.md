# A heap copy that started in another allocation passed

- **Found by:** independent model testers at a488f1a (`heap-offset-variant-reaches-marker`).
- **Symptom:** `memcpy(buffer + offset, ...)` replaced a pointer in a neighbour, although the bug was `covered`.
- **Cause:** The check took the allocation from the first byte written.
- **Fix:** A hook at the addition that computes the proven copy's destination records the pointer. If that starts an
  allocation, the copy must start inside it. Other pointers do not count, because compilers bias them out of their
  objects.
- **An addition by the caller, tried and undone:** 8d2aaf8d checked a caller's 32-bit offset too. Another model tester
  showed that this blocks a correct 32-bit relative pointer, which adds the distance between two allocations with the
  same instructions and values as the exploit.
- **Open:** A caller's offset; an addition before a join of paths; a pointer into the middle of an allocation; and single
  stores.
- **Tests:** `test_heap_write_at_a_client_offset_stays_in_its_allocation` and
  `test_copy_may_leave_the_allocation_of_a_biased_pointer`. `test_heap_offset_that_a_caller_adds_is_checked` is an
  expected failure.
