# On Windows, a client's absolute path gave no alert if the service refused a slash

- **Found by:** a model tester at 64b6a1c2; a regression of [confined names](bug-windows-confined-program-name.md).
- **Symptom:** A client ran `Z:\DIRECTORY\NAME-report.exe` with no alert or warning.
- **Cause:** The challenge could make a path absolute only with a leading `/`.
- **Fix:** A path that starts with a drive's root or a backslash keeps that root in the challenge. The execution filter
  does not take that root for a directory that confines the name.
- **Test:** `test_program_that_a_client_chooses_is_proved[drive]`.
