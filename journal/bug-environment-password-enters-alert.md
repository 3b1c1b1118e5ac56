# A weak password from the environment entered an alert

- **Found by** a model tester at 8a728990. b78bf57a does not have it; version 0.4.0 does.
- **Symptom.** With `ADMIN_PIN=23456789`, the flooded alert held `LOGIN 23456789`.
- **Cause.** A table of digits in the C library made it [a public word](bug-environment-word-refutes-alert.md).
- **Fix.** Only a whole word counts, and not one in a library or a system file.
- **Limit.** A password that is a word of the service's own public files stays, unless the variable's name suggests a credential.
  It cannot be told from a word of the protocol, whose redaction leaves peers unprotected.
- **Test.** `test_weak_password_in_the_environment_is_redacted` in `tests/system/test_proofs.py`.
