# On Windows, a replica counted as finished before it had read its input

- **Found by:** independent model testers at a488f1a (`polling-service-unprotected`).
- **Symptom:** The exploit of a service that polls its sockets once a second was refuted. On a starved host variants
  passed screening.
- **Cause:** 50 ms without a reply ended a step if every thread was waiting.
- **Fix:** After that silence the replica's sockets are polled through duplicated handles. Unread data or an
  unaccepted connection keeps the step open.
- **Cost:** Input that a service never reads delays a step once, by 2.5 s. A longer polling interval is still missed.
  Screening awaits an unaccepted connection only if it is the only one.
- **Test:** `test_way_of_waiting_prevents_neither_proof_nor_screening`.
