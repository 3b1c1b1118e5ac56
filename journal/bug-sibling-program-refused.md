# Programs beside the service's files were refused

- **Found by:** an independent model tester.
- **Symptom:** After an injection alert, a program with a computed name was blocked if it lay in the directory of the
  executable, of the configuration or in `HOME`.
- **Cause:** The fix of `bug-program-path-spelling.md` accepted only whole constants as prefixes, but services call
  `dirname`.
- **Fix:** The directory of a path that the service knows counts for the programs directly in it. So does `HOME`, if the
  service names it or imports `getpwuid` or `getpwnam`. Directories of temporary files never do.
- **Test:** `test_program_in_a_directory_of_the_service_still_runs` in `tests/system/test_check_accuracy.py`.
