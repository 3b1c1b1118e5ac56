# On Windows, a program whose file name was not ASCII was never protected

- **Found by:** independent model testers at a488f1a (`non-ascii-module-name`).
- **Symptom:** The agent rejected each proof as an invalid report, and a variant hijacked the service.
- **Cause:** The code location contained the name in UTF-8, and must be printable ASCII.
- **Fix:** Module names are escaped, as on Linux.
- **Test:** `test_program_whose_file_name_is_not_ascii_is_protected`.
