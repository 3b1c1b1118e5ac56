# Released clients overflowed the accept queue

Found by independent model testers at a488f1a: `gate_opening_overflows_backlog`.

**Symptom.** After a 5 s hold, 70 to 145 of 500 clients were answered within 25 s.

**Cause.** All held sessions connected at once. The kernel completes the connecting side of an overflowing connection, and then retransmits with a back-off.

**Fix.** Every connection takes a slot of the room that sock_diag last reported, and waits in a `ReleaseQueue` when there is none. UDP flows use the same queue. Windows has no such query, but refuses an excess connection, which the guard retries.

**Tests.** `releases_held_clients_only_as_the_accept_queue_has_room`.
