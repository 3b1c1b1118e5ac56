# Any environment variable could allow programs

- **Found by:** a test run of the unreleased 0.5.0.
- **Symptom:** Live checks accepted programs that replicas refused. `PYTEST_CURRENT_TEST` named the test's source, which
  names them.
- **Cause:** Every path in the environment led to a data file, whether or not the service reads the variable.
- **Fix:** A variable counts only if the service names it, or if every process has it.
- **Test:** `test_file_that_an_unused_variable_names_allows_no_program` in `tests/system/test_check_accuracy.py`.
