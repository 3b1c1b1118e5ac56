# The end of the loader could deliver a datagram twice

Found by an independent model tester at 14498a48.

**Symptom.** With repeated kills of the loader during a release, 1 to 5 datagrams arrived twice.

**Cause.** The loader sent the verdicts and then stored the request's number. A signal takes effect between the two, so the guard injected its copies of delivered datagrams.

**Fix.** The same `send` asks the kernel for an acknowledgement, which the guard reads from the queue's socket. Storing the number first was rejected: it turns the duplicate into a loss.
That alone left 7 duplicates in the tester's case, whose loader has no unit, so that the datagrams are injected. The socket hook now records the number of an injection that has arrived.

**Tests.** `repeats_no_datagram_whose_verdict_the_loader_has_not_reported`, `repeats_no_datagram_whose_injection_the_loader_has_not_reported`.

**Cost.** The guard reads one more message for each batch of verdicts on datagrams.
