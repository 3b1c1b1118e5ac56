# Misparsed commands caused and hid alerts

- **Found by** independent model testers at a488f1a.
- **Symptom.** `command -v`, arrays, a helper named `time` and the title of `start` gave false alerts; `[[` hid an injection.
- **Cause.** One grammar served all shells, and wrappers were known by base name.
- **Fix.** The lexers follow the dialect, and wrappers count only in system directories.
- **Test.** `tests/call_policy/shell_grammar_test.cpp`.
