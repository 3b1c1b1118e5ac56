# A replica's error text was learned as a token

Found by a model tester at b78bf57a. Version 0.4.0 has it too.

**Symptom.** After one query that failed only in the replica, screening passed other sessions' variants to PostgreSQL. A client that wrote back a record that the replica lacked was blocked.

**Cause.** Binary replies of different lengths are compared by offset, and each difference became a token that was replaced in all later input.

**Fix.** Such a value is a [guess](bug-guessed-number-changes-screening.md), so the input also runs as it was sent, and a hit needs the value to act as a handle. Ignoring these values would lose the session IDs in the headers of replies of variable length. A word is never replaced by bytes with a NUL.

**Cost.** At least one isolated run for each request of a connection that has repeated such a value.

**Tests.** `tests/system/test_replica_errors.py`.
