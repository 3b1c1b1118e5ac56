# A lost transfer ended with a clean end of stream

Found by independent model testers at a488f1a: `guard_exit_truncates_cleanly`, `crash_reset_becomes_eof`, `writes_discarded_after_close`.

**Symptom.** A service stored half an upload when the guard exited. A crash with unread input reached the client as EOF. After a close, about 485 records of a sender were acknowledged and discarded, against 1 directly.

**Cause.** FIN was the default ending, and a reset needed an explicit call. The supervisor ends an orphaned connection with FIN whatever is unread. A reset that followed the service's FIN was not passed on, and the guard lingered for 5 s.

**Fix.** Both sockets have `SO_LINGER` 0 until the end of their output is in the kernel, which also covers SIGKILL. Every end of the service's output is checked for the orphan mark. A reset is passed on in either direction once the data before it is acknowledged. The end of the service's output waits while the guard holds input, and becomes a reset if the service refuses that input. Shed input resets both sides.

It costs four `setsockopt` calls, one `shutdown` and one sock_diag query for each connection.

First the sender of a proven exploit was reset too. That was undone: on Windows a reset discards the replies to its earlier requests, which the manual promises.

**Tests.** `tests/guard/linux/stream_ending_test.cpp`, with a seeded comparison of direct and guarded connections; `test_only_unread_requests_survive_a_restart`.
