# A password whose hash collided was flooded

- **Found by** a model tester at 1a22977c. Version 0.4.0 flooded every such password.
- **Symptom.** Among 100 passwords of one length, 20 stayed in the alert instead of a reference.
- **Cause.** The reference resolved to the first word with its 8-bit hash, so the redacted alert had no proof.
- **Fix.** The reference has a salt, which the origin chooses so that it resolves to the right word.
- **Limit.** No salt may suffice above about 1,000 words of one length.
- **Test.** `SecretReferences` in `tests/verifier`.
