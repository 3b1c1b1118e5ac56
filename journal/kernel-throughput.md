# Throughput on the kernel path

The goals are 90% of the bare throughput before and after an alert (75% for a UDP echo before one), and 97% as the target. The current figures are in `docs/data-path.md`.
All runs are real processes on loopback. That table is of commit 3f2ea7d9, so it precedes the cheaper sampling and the two changes to sessions below.

## Before an alert

The first version kept 88 to 90% with persistent connections, 83% with one request per connection and 81% for a UDP echo, without sampling.

The roofline for a small request is two passes of a firewall rule (one on a real network), two cgroup hooks, two readings of the clock, two look-ups of socket storage, and for each of two
records one contended cache line and one or two cold ones. With retpolines that is an estimated 0.5 µs on the service's core, or 4 to 5% of a Redis request. So 97% needs requests of over 15 µs, or no firewall rule.

Shares of `perf` samples in the hooks, the firewall and their helpers, on a loaded Xeon without hardware counters. One run each, and the bare services show 0.2 to 2.6% from other programs:

| Process | Before | After |
|---|---|---|
| UDP echo; its client | 11.4%; 15.7% | 8.6%; 9.0% |
| Redis; its client | 6.2%; 9.7% | 6.8%; 7.0% |
| nginx with one request per connection; its client | 11.9%; 15.4% | 9.1%; 11.6% |

The client's core runs the input hooks. These changes went in together, and only the profile separates them:

| Change | Samples that it removed |
|---|---|
| The counters are updated before the record's stores, and before any plain read of their cache line | `filter_input` of the UDP client: 5.0% to 2.0% |
| A table of each port's only service replaces the selector look-up for a packet that passes anyway | About 1.5% of the UDP client |
| The socket hook takes the firewall's time | 0.3 to 0.4% |
| One read parses plain IPv4 | About 0.3% |
| The fields that replies write have their own cache line | Within the noise |
| A client connection skips the cgroup walk | Not measured: the benchmark's clients are outside the hooks' cgroup |

On an idle EPYC, six runs of each version without sampling did not separate them: Redis kept 78 to 98% before and 71 to 105% after, and nginx 83 to 92% and 80 to 95%.
The bare figure varied as much, probably with the placement of the virtual CPUs. So the gain is a third of the input hooks' time in the profile, and unproven in throughput.

Not tried:

- No firewall rule while the gate is open saves 2 to 5%. A closure would then depend on the loader, and drop datagrams until it has run.
- A ring for each CPU, or one for replies, removes the contended line, but shortens what is kept of one exploit or of its tokens.
- One allocation for a connection's state and head would copy 2 KiB for each accepted socket.

### Shadow replay was the larger cost

With default settings, runs of 2 s kept about 60%. The budget charged a replay only at its end, so up to 32 started at once. With one at a time, and with the changes above, Redis went from 65 to 75% to 83 to 96% in runs of 6 s.

Wrong guess: that a long session makes a replay slow. With 32 frames instead of 256 it still took over 0.4 s, which is the tracer's start. A lower priority would hide that on a busy core, but the replay would then reach its
timeout there, which is where a worm puts a service. It stays.

Rebuilding sessions for a sample took 55 ms for 32 busy UDP flows, and a cap on the interval repeated that every 2 s. The cap is now 20 s, and the share half of `shadow_share`.

## After an alert

Every packet used to go through the guard and the loader: Redis kept 18 to 21%, nginx 17 to 20%, PostgreSQL 22 to 38% and the UDP echo 9 to 11%. Of about 50 µs for a datagram, the loader takes 3 µs, which includes the
kernel's delivery, and the guard and the screener 13 µs each. The guard's profile is flat, and mostly outside the packet path. So removing the hop through the loader, or batching more, could gain under 10%, and the input has to stay in the kernel.

| Design | Result |
|---|---|
| A flag in socket storage | The firewall has no socket, and a UDP flow none of its own. |
| A hash map | The guard cannot call `bpf`, so each entry would cost a hop. |
| **Keyed fingerprints and Bloom filters in the shared memory** | Chosen. An update is one store, and a revocation clears 64 KiB, so it needs no generation number. |

A deadline that changes often exposed a race: the firewall passes a packet, the policy changes, and the socket hook drops it. The firewall now leaves its decision in a per-CPU record, which is valid for one packet.

A session that stayed in the guard while its input bypassed it still received every reply: 10 to 20% of the core for the UDP echo. It now ends at the first sign of bypassed input.
Adopting a new connection scanned the whole head ring, which was a fifth of the guard's time with one request per connection. It now starts at the socket's first record.

In the steady state the service has over 97% of its core. What remains in short runs is the policy's first 0.5 to 2 s of screening, and the replay of history when it probes connections again.
