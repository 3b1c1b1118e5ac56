# One stream stalled the screening of other clients

Found by a model tester at 6e221730.

**Symptom.** Another session waited 5 s, and its variant then passed.

**Cause.** Since c2bb8be4 the screener read idle connections without a limit, so an endless stream never let the replica become idle.

**Fix.** It stops reading a connection after 16 MiB without a pause. On Windows the limit is 64 reads, and has no test.

**Test.** `test_stream_to_an_idle_connection_is_not_drained_to_its_end`.
