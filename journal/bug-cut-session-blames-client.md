# A part of a harmless session named its client as an attacker

- **Found by** an independent model tester.
- **Symptom.** After an unrelated crash, or in shadow replay of a long session, a benign client was listed as an
  attacker.
- **Cause.** The detector replays cuts of a long session. Without its DATA command, a mail body reached a real bug.
- **Fix.** The alert stays, because its bug is real. It names no client if the service has answered the session, which
  is then replayed whole.
- **Open.** If the log has a gap in the session and the service has answered the exploit, the attacker stays unnamed and
  the host counts as not reached, unless the live crash was a branch to an address in that input.
- **Test.** `test_harmless_session_is_not_blamed_for_a_part_of_it` in `tests/system/test_proofs.py`.
