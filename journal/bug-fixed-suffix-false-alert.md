# A validated name before a fixed suffix gives a false alert on Linux

- **Found by** a model tester at 1a22977c. Version 0.4.0 has it too.
- **Symptom.** A correct service that runs `WORD-report` from `PATH` gives every host a filter for one benign request.
- **Cause.** The call policy considers only what precedes the client's bytes.
- **Open.** No fix was built. Excusing every suffix would hide injections, whose client can end the word, and uploaded
  programs. The challenge would have to remove the suffix or make the path absolute.
- **Expected failure.** The scenario `fixed_suffix_false_alert` in `tests/known_bugs`.
