# A valid password in one word with an exploit was flooded

- **Found by** a model tester at 0ed5287a. Version 0.4.0 has it too.
- **Symptom.** Despite `replica.login`, the alert for a long Basic user name held the client's password.
- **Cause.** The name made the password less than half of the base64 value.
- **Fix.** An alert retains at most five letters or digits of a value, apart from a leading tag.
- **Cost.** That exploit [gives no alert](bug-credential-letters-hide-exploit.md).
- **Test.** `test_valid_password_in_one_word_with_an_exploit_stays_on_the_host` in `tests/system/test_credential_exploits.py`.
