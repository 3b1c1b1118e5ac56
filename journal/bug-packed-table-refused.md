# A transfer check refused the handlers of a packed table

- **Found by:** independent model testers at a488f1a (`packed-table-target-refused`).
- **Symptom:** Every request was blocked.
- **Cause:** Pointers were sought only at multiples of 8.
- **Fix:** In a program with a fixed address, every offset counts. An address with one nonzero byte must still be
  aligned: the first attempt took a small integer for freight's marker address.
- **Test:** `test_check_accepts_correct_run_and_stops_trigger[packed_table.c]` in `tests/system/test_check_accuracy.py`.
