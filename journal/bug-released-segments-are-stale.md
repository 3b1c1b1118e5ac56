# TCP discarded released segments, or took the closure for its round-trip time

Found by an independent model tester at 0c3dafc4.

**Symptom.** A subscriber's held request was answered 24 s after the opening. A client that had waited in `connect` had a retransmission timeout of 60 s, so one lost segment cost 37 s.

**Cause.** Segments were released unchanged, oldest copy first. Their acknowledgement number was over a window old (RFC 5961), and the service echoed their old timestamp.

**Fix.** The guard keeps the newest copy, advances its timestamp by the client's clock, and merges adjacent segments. The loader sets the socket's current acknowledgement number. See [the design](held-input-release.md).

**Tests.** `delivers_a_segment_whose_acknowledgement_has_become_old`, `does_not_make_a_client_take_the_closure_for_its_round_trip_time`.

**Cost.** The loader queries the socket for each segment that has waited over 100 ms. For such a segment, a blind attacker needs only an acknowledgement number within the connection's output so far.
