# Damage to the write-ahead log silently lost filters

Found by independent model testers at a488f1a: `damaged_log_is_silent`.

**Symptom.** One flipped bit lost every filter saved since the start, without a warning.

**Cause.** SQLite drops a log from its first invalid frame on, and a short log was never checkpointed.

**Fix.** The log is checkpointed after 1 s without a commit. At start it is read with the checksums of the SQLite file format: a valid frame of a later transaction after an invalid one is damage, and is reported. An empty database with a log is damage too. Damage to the very last commit, within that second and together with a crash, looks exactly like an interrupted write. The checkpoint costs three syncs, a second after the alert.

**Tests.** `reports_a_damaged_log_but_no_interrupted_write`, `moves_a_commit_from_the_log_to_the_database_when_idle`.
