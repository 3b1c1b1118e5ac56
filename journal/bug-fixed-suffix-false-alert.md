# A validated name before a fixed suffix gives a false alert on Linux

- **Found by** a model tester at 1a22977c. Version 0.4.0 has it too.
- **Symptom.** A correct service that runs `WORD-report` from `PATH` gives every host a filter for one benign request.
- **Cause.** The call policy considers only what precedes the client's bytes.
- **Fix.** The trace shows where the client's bytes end. Before a suffix of the service, the challenge must make the path absolute, as on Windows.
  An injection or a `../` counts as before.
- **Tests.** `test_word_before_a_fixed_suffix_is_no_violation` and `test_path_before_a_fixed_suffix_is_proved` in `tests/system/test_helper_proofs.py`.
