# A new program beside a data file passed the check

- **Found by:** an independent model tester.
- **Symptom:** A client-chosen program ran from an upload directory in which the service keeps an index file.
- **Cause:** The fix of `bug-sibling-program-refused.md` trusted the directory of every path among the constants. Also,
  the first 16 bytes of each long string counted as a literal of their own.
- **Fix:** If only a constant or the text of a configuration file leads to the directory, the program follows the rule
  for data files, and the directory must not be writable by all. A part of a string is a literal only if an instruction
  loads it.
- **Test:** `test_new_program_beside_a_data_file_is_refused` in `tests/system/test_check_accuracy.py`.
