# One read of live data slows a long connection for the rest of its life

- **Found by:** A model tester at 8f5dee58. A regression of c7191c97: 48b65cd6 and 0b26e6f7 hold, as does 0.4.0 with `skip_screening = "never"`.
- **Symptom:** A toy issues handles of five digits, and closes a connection that has an invalid handle or reads an absent record. After an alert, one benign client
  reads a record that the replica lacks. With default settings it then completed 18 to 20% of 50 commands/s, at a median of about 90 ms. The earlier builds completed 98 to 99%, at 1 ms.
  With `skip_screening = "never"`, eight such connections completed 6%, against 64% at 0b26e6f7. Eight with default settings completed 89%. This breaks F10.
- **Cause:** `ScreenedSession::prepare_connection` blames any closure on a translated number, and `ScreeningPipeline::build_request` then never translates for that session again.
  By reading, the replica closes the connection at each untranslated handle, and each closure replays the session's history.
- **Fix:** Guessing resumes after eight closures without a guess. The tester's script then completed 97 to 99%.
- **Test:** `ScreeningProofTest.guesses_again_in_a_session_that_keeps_closing_without_guesses`.
