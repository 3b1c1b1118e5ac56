# After an alert, a keepalive probe or a corrupt segment reset the connection

Found by an independent model tester at 0c3dafc4.

**Symptom.** 5 of 5 benign connections were reset, with `conflict_count=5`.

**Cause.** The guard compared a probe's garbage byte with input that the socket already had. It also verified no checksum, and took the correct retransmission for a contradiction.

**Fix.** It queries the socket before it compares a repeated byte, and drops a segment whose checksum is wrong and was not verified by the device. A closed gate passes a probe's earlier copy without its byte.

**Tests.** `answers_a_keepalive_probe_with_a_garbage_byte`, `ignores_a_segment_with_a_bad_checksum`.
