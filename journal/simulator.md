# The simulator's model and speed

All figures are simulation unless stated. The 32-core machine was busy, so CPU times are compared.

## Why it predicted a third of the time of 10,000 real agents

It predicted 120 ms (LAN) and 497 ms (outbreak) where 96 real machines took 436 and 1,425 ms. Their
records show why. On the LAN, every machine had its first filter within 133 ms, and the median machine
needed another 167 and 306 ms (two runs) for its last. That is 13 to 23 ms of a core for each host,
far more than the model charged. The slowest machine needed 1.4 to 1.8 times as long, and 2.1 to 2.6
times in an outbreak. The last host is on that machine, and one pool of 768 cores has no such machine.

The model now has fair sharing on each machine. Each row below removes one part from it. The overlay is
that of 88e163d, the model is that of 32b2f00, and cells are medians of three seeds.

| Model | LAN | Outbreak |
|---|---|---|
| Real machines, two runs | 436 ms | 1,425 ms |
| Complete | 389 ms | 1,205 ms |
| One pool of 768 cores of the mean speed | 278 ms | 891 ms |
| Every machine as fast as the calibration machine | 228 ms | 586 ms |
| No cost for replica restarts and installation | 279 ms | 874 ms |
| No tunnel cost | 350 ms | 736 ms |

The costs were set once, before any comparison: detection 8 ms, check 4.5, replica 3, installation 1,
derivation 0.3, handshake 1.4 and message 0.06. On one machine they give 386 ms for 1,000 hosts, where
four drills took 308 to 673 ms. The factor of 2 between machines is their provider's figure, and 30 µs
for a tunnelled message is a guess. Neither was measured, and the outbreak is sensitive to both, because
its slowest machines are saturated.

| 1,000 agents on 32 real machines | Measured (17 to 20 runs) | Simulated | Error |
|---|---|---|---|
| LAN | 105 ms | 138 ms | +31% |
| Outbreak | 280 ms | 232 ms | -17% |
| Outbreak, 2,000 variants | 292 ms | 224 ms | -23% |

It still misses that version's collapse with 300 hostile peers on one machine: 2.8 s and no gate
closure, against 4 to 21 s and up to 1,637 closures.

## Recalibration after checks became cheaper

Workers now replace replicas seconds after a flood, so the replica cost was removed again. With costs read
from `check-cost-benchmark` and a profile, 1,000 hosts on one machine came out 16% too fast, and with 2,000
variants 44% (62% with hostile peers). Each trigger also restarts a service or uses up replicas. An
estimated 8 ms for that gave 9% and 37%. The fit then multiplied every cost by 1.19. Full steps of the fit
oscillated, because time grows faster than cost on a saturated machine.

## Refit for 0.4.0

I estimated the proportions from the check benchmark and profiles, and fitted one factor, 1.11, to six drills of 190 hosts on six
cores (341613b). The errors of the medians are +4% without hostile peers and -2% with them. For the [40,000-agent runs](scale.md), with
`--slowest-machine 2 --tunnel-cost 30us`, seed 1 gives 271 ms for the median host and 735 ms for the last. Real machines took 326 to
349 ms and 1,111 to 1,579 ms. The model has no CPU steal and no screeners. With `--detectors 2000` it gives 206 and 711 ms.

## Packet-rate limits

The analytic TCP model draws each loss at a fixed rate when the message is sent. Under scan traffic the
rate depends on the overlay's own later packets, so `--scan-load` needs an event for each packet. With
the overlay of 88e163d it closed 1,000 gates, where the drill closed 1,005. In 12 s the sites exchanged
69,000 data packets, 161,000 of handshakes, 204,000 acknowledgements and 969,000 retransmissions. Both
ends of a connection share state, so it runs on one thread and is off otherwise. It then passed a version
of the lease that failed the drill, until it modelled shared timer ticks ([overlay-lease.md](overlay-lease.md)).

## Speed at 40,000 hosts

Sites already ran in parallel. The profile was flat and full of cache misses, and the process ended with
one thread freeing 7 GiB.

| Change | Before | After |
|---|---|---|
| jemalloc (10,000 hosts, outbreak) | 45.2 s of CPU | 35.2 s |
| mimalloc with huge pages; not chosen | 45.2 s | 36.6 s |
| Huge pages for glibc's allocator; not chosen | 45.2 s | 44.4 s |
| Millisecond buckets behind the event heap (20,000 hosts; the overlay changed too) | 91.3 s | 86.6 s |
| Flat connection table | 86.6 s | 83.2 s |
| jemalloc with huge pages and no purging | 83.2 s | 77.6 s |

Each pair is one run, side by side. Parallel teardown and persistent threads were not timed alone.

The largest site has 21% of the hosts, so exact simulation cannot use more than five cores. Splitting a
site would need a barrier every 0.1 ms of simulated time. Experiments run several seeds at once instead.

## Batching biased the result

Large fleets ran in steps of 80 ms up to the first trigger. Several seeds then ended at exactly 314 ms:
the last batch's forgeries all arrived with the trigger, and probably started a 300 ms wait on some host.

| 4,000 hosts, outbreak, 24 seeds | Median | Maximum |
|---|---|---|
| Batches until the trigger | 131 ms | 314 ms, three times |
| Batches until 400 ms before it | 124 ms | 147 ms |
| No batches | 124 ms | 146 ms |

## Hostile peers

`trickle` must split ciphertext, and the transport may contain no hostile code. A copy of the transport
would go stale, and a proxy would see only inbound links. So the linker wraps `send` in `tocsin-hostile`.

In a 1,000-host drill, the hostile peers spent 37% of their CPU time in the kernel, 29% in OpenSSL, 16% in
libc and 15% in their own program, which includes the transport. Removing the adversary's redundant
decoding, encoding and status calls gained nothing measurable: 4.0, 3.7 and 4.1 s of CPU before, and 4.0,
3.9 and 4.0 s after (real processes, 60 hosts, alternately). Their cost is the transport's. They could
stop attacking each other, but would then send less.
