# On Windows, the window title of `start` counted as a program

- **Found by:** independent model testers at a488f1a (`start-title-false-alert`).
- **Symptom:** One benign request raised a verified alert, and every host then blocked such requests.
- **Cause:** The lexer of `cmd` took the first word after `start` and its switches as the program.
- **Fix:** It skips the first quoted argument, and the values of `/d`, `/node` and `/affinity`.
- **Test:** `tests/call_policy/cmd_lexer_test.cpp`, `test_window_title_and_non_ascii_program_are_the_services_own`.
