# A heap check refused copies through a pointer that the compiler had biased

- **Found by:** an independent model tester.
- **Symptom:** After a heap alert, each `memcpy(table[index - 1].text, ...)` of a `-Os` build was a hit.
- **Cause:** The fix of `bug-heap-offset-variant.md` trusted any pointer to the start of an allocation. GCC subtracted one
  row in advance, which gave the address of the preceding allocation.
- **Fix:** The pointer counts only if the function has merely copied it from an argument, a result or memory that `rsp`
  does not address. A service that itself stores such an out-of-bounds pointer, which C forbids, can still be refused.
- **Test:** The `biased_pointer.c` case in `tests/system/test_check_accuracy.py`.
