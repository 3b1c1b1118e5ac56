# A POSIX queue without a reader stalled replicas

- **Found by:** an independent model tester, after [a fix](bug-posix-queue-refused-in-replicas.md).
- **Symptom:** A service sent a notice to another program for each request. Sessions took seconds, and a variant passed
  screening.
- **Cause:** Nothing reads the queue in a replica, so a send blocked once it was full.
- **Fix:** A send to a full queue is discarded, unless another task of the replica may read one.
- **Test:** `test_variant_is_screened_behind_a_posix_queue_that_no_replica_reads`.
