# The guard dropped most datagrams of one sender

Found by a model tester at dc084b05. Version 0.4.0 has it too.

**Symptom.** After an alert, 37,727 of 60,000 log datagrams at 3,000/s were dropped.

**Cause.** Each batch awaited the service's 200 ms flush timer. A flow has one batch at a time, and the backlog counted batches, so there was no overload.

**Attempt.** In 6e221730, over 4,096 held datagrams of a flow counted as an overload, and none was dropped. A model tester then showed that any variant among them passed, even one that had waited for the gate: a batch is ranked by its first datagram, and only a flow's first batch counts as released. The attempt is undone.

**Fix.** The batches of a flow with a backlog grow from 256 up to 2,048 datagrams, and every datagram is still screened. All 60,000 now arrive. At most 256 skip screening together, and a larger batch is halved before it goes to the verifier.

**Cost.** A variant in such a batch needs three more halvings. It delayed a flow of 3,000 datagrams a second by up to 17 s.

**Limit.** With a 200 ms timer, a flow sustains at most 2,048 datagrams or 256 KiB in each 200 ms. A flow holds 16,384 datagrams or 2 MiB, so a fast one can still lose some during that delay.

**Test.** `test_fast_flow_passes_without_loss`.

The delay was [later shortened](bug-variant-delays-datagram-flow.md).
