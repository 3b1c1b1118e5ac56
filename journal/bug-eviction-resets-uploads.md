# The limits of screening reset benign uploads

Found by an independent model tester at 0c3dafc4.

**Symptom.** After an alert, up to half of 300 concurrent uploads were reset without a counter or a warning. At 14498a48 skipping hid it, and with `skip_screening = "never"` 106 were reset.
At `max_connection_count`, waiting datagrams were dropped in the same way.

**Cause.** Beyond 64 MiB of streams, the oldest session was evicted. One whose socket had a segment beyond a hole must be reset, because no later session could screen that segment.
Streams also kept up to 256 KiB each that their sockets had long received.

**Fix.** Only idle sessions are evicted. At the limit, segments beyond a hole are dropped, and the sockets are queried. Segments in order still pass, so every connection advances.
Dropping those too was rejected by reading: a few forged streams, whose segments TCP discards, would then stop all clients. Such a stream is reset at a higher limit, with a warning.

With a full queue, some clients then lost whole windows and backed off: of 2,000 uploads of 1 MB at MTU 1,500, 3 were unfinished after 260 s. With equal shares of the queue all took 120 s (one run each, never skipping).

A lost capture record also made the guard query every connection. Each is now queried at its next packet.

Real processes on four shared cores, after an alert, one run each. No client failed.

| Load | `skip_screening` | Time | Guard's peak | 4 s after the last close |
|---|---|--:|--:|--:|
| 300 uploads of 2 MB | never | 5 s | 570 MiB | 17 MiB |
| 2,000 uploads of 1 MB | never | 10 s | 732 MiB | 25 MiB |
| The same at MTU 1,500 | never | 120 s | 427 MiB | 28 MiB |
| The same | overload | 2 s | 65 MiB | 17 MiB |
| 15,000 connections with 100 KB each, ten at a time | never | 23 s | 295 MiB | 22 MiB |
| The same at once | overload | 2 s | 202 MiB | 27 MiB |

With those 15,000 connections open, a service grew to 2,100 MiB in a memory cgroup of 2,300 MiB, and the kernel killed nothing.

**Tests.** `KernelMemoryLimit`.

**Cost.** At the limit, a lost segment is repaired without selective acknowledgements.
