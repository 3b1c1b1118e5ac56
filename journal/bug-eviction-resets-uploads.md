# The limits of screening reset benign uploads

Found by an independent model tester at 0c3dafc4.

**Symptom.** After an alert, up to half of 300 concurrent uploads were reset without a counter or a warning. At 14498a48 skipping hid it, and with `skip_screening = "never"` 106 were reset.
At `max_connection_count`, waiting datagrams were dropped in the same way.

**Cause.** Beyond 64 MiB of streams, the oldest session was evicted. One whose socket had a segment beyond a hole must be reset, because no later session could screen that segment.
Streams also kept up to 256 KiB each that their sockets had long received.

**Fix.** Only idle sessions are evicted. At the limit, segments beyond a hole are dropped, and the sockets are queried. Segments in order still pass, so every connection advances.
Dropping those too was rejected by reading: a few forged streams, whose segments TCP discards, would then stop all clients. Such a stream is reset at a higher limit, with a warning.

A lost capture record also made the guard query every connection. Each is now queried at its next packet.

**Tests.** `KernelMemoryLimit`.

**Cost.** At the limit, a lost segment is repaired without selective acknowledgements.
