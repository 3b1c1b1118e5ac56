# A send to a full POSIX queue gave a false alert

- **Found by** a model tester at b78bf57a. Version 0.4.0 does not have it.
- **Symptom.** One benign request gave every host a filter if `EAGAIN` from `mq_send` bounded the service's table.
- **Cause.** [An earlier fix](bug-full-posix-queue-stalls-replica.md) let every send of a single task to a full queue succeed.
- **Fix.** If the replica reads a queue itself, a send that is non-blocking or has a timeout gets its real result.
- **Test.** `test_full_posix_queue_refuses_a_send_in_a_replica_too` in `tests/system/test_proofs.py`.
