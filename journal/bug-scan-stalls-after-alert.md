# Open: a scan of Redis stalls after an alert

Found by a model tester at b78bf57a. Version 0.4.0 has it too.

**Symptom.** A scan of 20,000 keys that were written after the alert takes over 30 s instead of 0.3 s.

**Cause.** Not established. Probably a cursor equals a word of another session's reply, and that session is replayed.

**Fix.** None has been tried, beyond [limiting literal runs](bug-literal-runs-stall-long-sessions.md).

**Test.** Expected failure: `redis_scan_stalls_after_alert`.
