# A helper in /usr/libexec added that directory to the build

- **Found by:** a lead from reading the code, reproduced at dc084b05.
- **Symptom:** `adopt` listed all of `/usr/libexec` in the replica's `files`, whose programs enter the build ID.
- **Cause:** It took the directory of every helper under `/usr/lib*` for a package's private one.
- **Fix:** A helper directly in `/usr/lib*`, the multiarch directory or `/usr/lib/systemd` adds only itself.
- **Test:** `test_helper_in_a_shared_directory_adds_only_itself` in `tests/system/test_adopt.py`.
