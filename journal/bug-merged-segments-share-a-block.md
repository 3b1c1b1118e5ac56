# A blocked variant took its connection's earlier held requests with it

Found by a model tester who reviewed the new release code, which caused it.

**Symptom.** 0 of 4 earlier requests ran.

**Cause.** Held segments were merged before screening. Without a framing, only their packets separate requests.

**Fix.** They are merged after their approval. A retransmission that joins several requests follows their own segments.

**Tests.** `delivers_the_held_requests_before_a_blocked_one`.
