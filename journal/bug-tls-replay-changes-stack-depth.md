# Over TLS, one stack overflow in eight gives no alert

- **Found by:** an independent model tester at 14498a48, in 10 of 82 fresh hosts with nginx.
- **Symptom:** "a recent session crashes a replica too, but commits no provable violation".
- **Cause:** A log of all runs showed that about half of the watches missed the write, and misses ended the proof when two came in a row. The replay answered each flight of the handshake at once.
  The explanation, which the fix confirms, is that nginx handles the request at another stack depth if the answer arrives before it has waited for it, so the watched address was wrong.
- **Fix:** A flight waits until the replica is idle, as each message does. Misses fell from 12 of 72 hosts to 0 of 60, and no watch missed.
- **Test:** `test_replay_answers_a_flight_only_when_the_replica_waits`. Checking nginx's alert 30 times passed without the fix too.
- **Cost:** One or two more scans for idleness in each replay over TLS.
- **Left:** That trigger is a Basic password, and a proof by watch has no controlling bytes. So by default the alert withholds it, and no host can verify it (`test_overflow_by_a_uniform_basic_password_is_verifiable`).
