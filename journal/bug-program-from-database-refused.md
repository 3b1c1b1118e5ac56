# Open: a program whose name comes from a database is refused

- **Found by:** a model's review of the manual and the journal at a488f1a.
- **Symptom:** After an injection alert, the live check fails a benign `execve`.
- **Cause:** The check accepts only names that it finds in constants, configuration and text files.
- **Fix:** None. `execve` receives the same bytes from a database as from a client who encodes them, so each rule on the
  call errs for one of the two. `allowed_programs` lists such a program.
- **Test:** `test_program_from_a_binary_file_still_runs` in `tests/system/test_check_gaps.py`, an expected failure.
