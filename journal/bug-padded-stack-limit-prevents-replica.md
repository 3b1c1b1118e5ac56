# A service that checks its stack limit gets no replica

- **Found by:** A model tester at b4f594eb. A regression of 5ed593d4; 0.4.0 holds.
- **Symptom:** The service gets no filter. Status warns.
- **Cause:** By reading, `getrlimit` in a replica returns the limit with the padding of the replica's stack.
- **Fix:** **Open.** None has been tried.
- **Test:** The scenario `padded_stack_limit_prevents_replica` is an expected failure.
