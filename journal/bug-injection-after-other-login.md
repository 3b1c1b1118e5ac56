# An injection after a login on another connection gave no alert

- **Found by** a model tester at 1a22977c.
- **Symptom.** The command ran without an alert, unless the exploit repeated a token.
- **Cause.** Only the search for a crash joined earlier connections.
- **Fix.** So does the search for an unexplained call, for sessions that contain the program's name.
- **Test.** `test_injection_after_a_login_on_another_connection_is_proved` in `tests/system/test_proofs.py`.
