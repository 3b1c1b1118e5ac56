# A daemon that uses an old version of capget gets no replica

- **Found by:** A model tester at 5ed593d4. A regression of de92839f; 0.4.0 has it too.
- **Symptom:** The daemon cannot change its groups in a replica, and gets no filter. Status warns. With `--check-empty`,
  which no test runs, one that requires empty capabilities after `setuid` fails in every version.
- **Cause:** By reading, only version 3 of `capget` is emulated, so writing the sets back drops `CAP_SETGID`.
- **Fix:** **Open.** None has been tried.
- **Test:** The scenario `legacy_capget_prevents_replica` is an expected failure.
