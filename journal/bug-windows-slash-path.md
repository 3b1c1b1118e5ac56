# On Windows, an injected path that starts with a slash passed every check

- **Found by:** a model tester at 1a22977c.
- **Symptom:** `x&"/dir/program.exe"` ran its program although the injection was covered.
- **Cause:** The lexer of `cmd` took every leading word with a slash for an option of `start`.
- **Fix:** Only an unquoted word after `start` is one.
- **Test:** `CmdLexer.slash_starts_an_option_only_unquoted_and_after_start`.
