# On Windows, a check refused the service's own program if its name was not ASCII

- **Found by:** independent model testers at a488f1a (`non-ascii-program-refused`).
- **Symptom:** After a command injection alert, every benign request that ran `prüfen.exe` was blocked.
- **Cause:** UTF-16 constants were narrowed to one byte a character, and compared with a call in UTF-8.
- **Fix:** Constants and configuration are also read as UTF-16 and in the ANSI code page, and converted to UTF-8.
- **Test:** `test_window_title_and_non_ascii_program_are_the_services_own`.
