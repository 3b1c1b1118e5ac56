# Alerts carried passwords despite `replica.login`

- **Found by** independent model testers at a488f1a.
- **Symptom.** Every host got a password that was pipelined with the exploit, was long, had punctuation, or followed a
  mistyped attempt.
- **Cause.** Redaction kept whatever might be the exploit, without trying the replacement, and replaced only the best
  match of a login.
- **Fix.** Pipelined lines, frames, RESP arrays and HTTP requests are split. Every login attempt is replaced, and so is
  each whole value. If the replay then proves nothing, unusual values are tried with their letters and digits
  overwritten.
- **Cost.** A few more replays for a harmless session with such a value. It caused
  [a regression](bug-credential-letters-hide-exploit.md).
- **Test.** `ReplicaLogin` in `tests/binding/script_binder_test.cpp`.
