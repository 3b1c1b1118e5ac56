# The guard dropped most datagrams of one sender

Found by a model tester at dc084b05. Version 0.4.0 has it too.

**Symptom.** After an alert, 37,727 of 60,000 log datagrams at 3,000/s were dropped.

**Cause.** Each batch awaited the service's 200 ms flush timer. A flow has one batch at a time, and the backlog counted batches, so there was no overload.

**Fix.** Once a flow holds over 4,096 datagrams, they all count as backlog. The tester's script now drops none.

**Cost.** One flow can start an overload, which took several before.

**Open.** From reading: datagrams of over 512 bytes fill a flow's 2 MiB before they reach that count.

**Test.** `test_held_datagrams_of_one_sender_count_as_an_overload`.
