# A word of the origin's environment made peers refute its alert

- **Found by** a model tester at b78bf57a. Version 0.4.0 does not have it.
- **Symptom.** With `SITE=rotterdam` on the origin alone, peers refuted an exploit that follows `USE rotterdam` on another connection.
- **Cause.** The word became a reference, like a password, and only a host with the same word can resolve one.
- **Fix.** A variable's value stays if a world-readable file of the replica holds it, no argument or private file does, and its name suggests no credential.
- **Limit.** A needed word that no such file holds is still replaced. It cannot be told from a password.
- **Test.** `test_public_word_in_the_environment_stays_in_the_alert` in `tests/system/test_proofs.py`.
