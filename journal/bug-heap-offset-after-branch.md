# A branch before a heap copy removed the check of its offset

- **Found by:** an independent model tester at 1a22977.
- **Symptom:** A variant gained control while status said `covered`.
- **Cause:** At a join of paths, any other assignment of the register in the function counted as a possible bias, even
  the addition itself.
- **Fix:** `is_unbiased` follows the definitions that reach the addition on each path.
- **Test:** `test_heap_write_at_a_client_offset_stays_in_its_allocation` with `HAS_BRANCH`.
