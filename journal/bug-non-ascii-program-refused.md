# Windows refused a program with a non-ASCII name

- **Found by:** independent model testers at a488f1a (`non-ascii-program-refused`).
- **Symptom:** Every benign request that ran it was blocked.
- **Cause:** UTF-16 constants were narrowed to ASCII, while the call is UTF-8.
- **Fix:** Constants are converted from UTF-16 and the ANSI code page, and literals may contain UTF-8.
- **Test:** `ProgramOrigin.literal_may_contain_utf8` covers the shared part. The conversion has no test of its own.
