# A positive status code is learned as a token

- **Found by:** A model tester at b4f594eb. 0.4.0 has it too.
- **Symptom:** A client that writes a record back is blocked.
- **Cause:** By reading, the replica's code 404 in a reply of fixed size counts as its form of the live value.
- **Fix:** **Open.** None has been tried.
- **Test:** The scenario `positive_status_code_learned_as_token` is an expected failure.
