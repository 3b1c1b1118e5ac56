# A full POSIX queue stalled the replicas of a threaded service

- **Found by** a model tester, after 14f0b380. Version 0.4.0 does not have it.
- **Symptom.** With an idle thread and a queue opened for reading, a session of 11 requests took 18 s, and its variant passed screening.
- **Cause.** [An earlier fix](bug-full-posix-queue-stalls-replica.md) took any readable descriptor as proof of a reader.
- **Fix.** When a replica is idle with a task blocked in a send, its tracer removes one message, unless a task has received from that queue.
- **Cost.** Each `mq_receive` in a replica stops at the tracer.
- **Open.** In such a service a send still blocks if it has a timeout, or if the service has ever received from that queue. Removing a
  message could then cause a [false alert](bug-full-posix-queue-false-alert.md).
- **Test.** `test_threaded_replica_drains_only_an_unread_queue` and `test_variant_is_screened_behind_a_posix_queue_that_no_replica_reads`.
