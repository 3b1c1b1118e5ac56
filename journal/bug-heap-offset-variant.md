# Open: a heap write that starts in another allocation passes

- **Found by:** independent model testers at a488f1a (`heap-offset-variant-reaches-marker`).
- **Symptom:** `memcpy(buffer + offset, ...)` replaces a pointer in a neighbour, although the bug is `covered`.
- **Cause:** The check takes the allocation from the first byte written.
- **Fix:** None. The call receives only the sum, and the same call is correct for a pointer into the neighbour, so no
  rule on its arguments can decide. Recovering the base pointer from the preceding code has not been tried.
- **Test:** `test_heap_write_at_a_client_offset_stays_in_its_allocation` in `tests/system/test_check_accuracy.py`.
