# Late libraries of a renamed program did not join its build

- **Found by:** A model's review of the journal at a488f1a.
- **Symptom:** A library that the service loaded after a rename of its program file was missing from the build.
- **Cause:** `BuildRecorder::record_library` knew the service's programs only by their paths.
- **Fix:** b8f062f1 finds the program by its file's identity.
- **Test:** `test_plugin_of_a_renamed_program_joins_its_build`.
