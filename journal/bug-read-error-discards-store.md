# A read error discarded an intact store

Found by independent model testers at a488f1a: `read_error_discards_store`.

**Symptom.** One EIO at start renamed the store, and the host served without its filters.

**Cause.** SQLite reports a failed read as `SQLITE_CORRUPT`, or as a row of `integrity_check`. The files of directives, incidents and roster updates took any read error for an empty file.

**Fix.** Damage counts only if no read of the connection failed and a second connection finds it too. A read error of any of these files fails the start, which the service manager repeats. So a permanently unreadable sector now needs an operator.

**Tests.** `takes_no_failed_read_for_damage`.
