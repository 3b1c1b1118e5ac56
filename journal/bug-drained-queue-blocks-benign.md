# Screening blocked benign requests after it had emptied a queue

- **Found by:** a model tester at dc084b05.
- **Symptom:** After an alert, 2 to 7 of 20 requests were blocked. Version 0.4.0 served them.
- **Cause:** A blocked sender's POSIX queue lost messages until a task had received from it. A periodic reader then got
  a truncated sequence, and overflowed.
- **Fix:** `QueueBacklog` keeps up to 4 MiB of those messages, and answers the first receives with them.
- **Test:** `test_late_reader_of_a_full_queue_receives_every_message` in `tests/system/test_replica_equivalence.py`.
