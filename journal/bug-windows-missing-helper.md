# On Windows, a request for a program that does not exist gave a false alert

- **Found by:** a model tester at 64b6a1c2; a regression of [skipped helpers](bug-windows-helpers-fail.md).
- **Symptom:** A service copies a name only after that program has started. A long unknown name gave every host a filter.
- **Cause:** In a replica, `CreateProcess` succeeded for any path, even in the runs with failing helpers.
- **Fix:** In those runs the call itself fails if the program's path holds 8 consecutive bytes of the input. A name that
  the service decodes first is not recognised.
- **Test:** `test_correct_use_of_a_program_gives_no_alert[missing-program]`.
