# One socket's full accept queue stops the clients of another address

- **Found by** a model tester at b314f41.
- **Symptom.** While 20 clients waited for one site's socket, a client of an idle site on the same port was reset at
  `hold_timeout`.
- **Cause.** All connections of a listener waited in one release queue, behind the first.
- **Fix.** Each back-end address has its own release queue, and the measured room applies only to the address that was
  queried. Cost: one more sock_diag query whenever consecutive clients have different back-end addresses.
- **Test.** `test_full_accept_queue_delays_only_its_own_address`.
