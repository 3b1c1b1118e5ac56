# The agent did not start on a read-only disk

Found by independent model testers at a488f1a: `read_only_disk_start`.

**Symptom.** It exited with `cannot set mode=0600`.

**Cause.** A failed `chmod` of the store was fatal.

**Fix.** `EROFS` is tolerated, and SQLite then opens the store for reading.

**Tests.** `test_agent_enforces_its_filter_on_a_read_only_disk`.
