# A program whose name comes from a database was refused

- **Found by:** a model's review of the manual and the journal at a488f1a.
- **Symptom:** After an injection alert, the live check failed a benign `execve`.
- **Cause:** The check accepted only names that it found in constants, configuration and text files.
- **Partial fix:** A binary data file other than an ELF file counts under the same conditions as a text file. The name
  must start a string and have four bytes, because binary data contains shorter ones by chance. It allows no operator.
- **Open:** A database that has changed since the first alert, is remote, or stores fields without a separator.
  `execve` receives the same bytes from it as from a client who has stored or encoded them, so each rule on the call
  errs for one of the two. `allowed_programs` lists such a program.
- **Tests:** `test_program_from_a_binary_file_still_runs` and `test_binary_file_allows_only_the_start_of_an_old_string`
  in `tests/system/test_check_accuracy.py`. `test_program_from_a_changing_database_still_runs` in
  `tests/system/test_check_gaps.py` is an expected failure.
