# HTTP/2 clients stall if a body has another length in the replica

- **Found by:** A model tester at b4f594eb. Probably a regression of 4c5a5af8; 0.4.0 has it too.
- **Symptom:** After an alert, all ten clients time out in 3 of 10 runs.
- **Cause:** By reading, the rule that a byte before a NUL is no length field matches DATA frames, whose type is 0.
- **Fix:** **Open.** None has been tried.
- **Test:** The scenario `http2_body_length_stalls_clients` is an expected failure.
