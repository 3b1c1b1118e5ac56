# Open: a covered overflow can still change neighbouring locals

- **Found by:** a model's review of the manual and the journal at a488f1a.
- **Symptom:** A shorter variant overwrites a flag in the same frame. The same holds within one allocation, and for
  separately mapped allocations.
- **Cause:** A stripped binary records no bounds of its objects, and the same write is correct in a program whose buffer
  is larger.
- **Fix:** None is possible for locals and structure members. Separately mapped allocations were not attempted. `filter
  show` and `docs/filters.md` list what each check lets pass.
- **Test:** `test_overflow_within_the_locals_is_stopped` in `tests/system/test_check_gaps.py`, an expected failure.
