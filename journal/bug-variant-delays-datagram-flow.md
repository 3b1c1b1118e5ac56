# One variant delayed a UDP flow until benign datagrams were dropped

Found by an independent model tester at dc084b05, as the cost of [larger batches](bug-flush-timer-drops-datagrams.md).

**Symptom.** Of 30,000 log datagrams at 3,000/s with two variants, 7,623 were dropped, and half had not arrived after 49 s.

**Cause.** A batch with a hit was halved up to eleven times. Each half replayed the flow's archive in two replicas, with one step for each datagram, and then awaited the service's 200 ms timer.

**Fix.** History that neither the live service nor the replica answers shares steps, as new datagrams do: 15,000 datagrams take 204 steps.
The isolated run that follows a failure has one step for each new datagram, and so names the responsible one. The guard screens the datagrams before it, and then that one alone. That only chooses the batches; the proof is unchanged.
A failure at a batch's last datagram may come from any earlier one's timer, so such a batch is still halved.

**Result.** One run on a loaded machine: none dropped, both variants blocked, and all delivered 5 s after the last was sent. A variant behind 6,000 datagrams delayed its flow by about 2 s, and one behind 15,000 by about 4 s.

**Limit.** That time is the replay of the archive, about 70 µs for each datagram in each of three runs. A flow of over 4,000 datagrams a second can still exceed the 16,384 that the proxy holds.

**Tests.** `test_fast_flow_loses_only_its_variant` (1,711 dropped before), `screens_the_datagram_that_a_replica_has_named_without_halving_its_batch`.
