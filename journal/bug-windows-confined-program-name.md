# On Windows, a validated program name gave a false alert

- **Found by:** a model tester at 1a22977c.
- **Symptom:** One benign request to a service that runs `WORD.exe` from its working directory, or `WORD-report.exe`,
  gave a filter. Both were regressions of [the fix for extensions](bug-windows-program-path.md).
- **Cause:** Any suffix counted like `.exe`, and `lpApplicationName` like a name that is searched for.
- **Fix:** In both cases the challenge must make the path absolute, as for a relative `execve` on Linux.
- **Test:** `test_correct_use_of_a_program_gives_no_alert`.
