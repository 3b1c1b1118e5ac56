# The guard's data path

## Problem

Every request crosses the guard, so with 100 filters it should cost no more than HAProxy in TCP mode.
This is the first design; [guard-wake-ups.md](guard-wake-ups.md) continues it and corrects its roofline.

## Method

`python3 -m benchmarks.guard`: real processes on loopback in a new network namespace, on a shared
32-core EPYC virtual machine, against HAProxy 2.6.12. HAProxy, or all of Tocsin (agent, guard,
supervisor, workers, replicas), has one core. Every filter was derived from its own planted bug, and
every reply byte is compared. Targets alternate; a figure is the median (range) of 5 to 11 rounds of
1 or 2 s, after one warm-up round. The load average was between 18 and several hundred, so
**differences under about 20% are within the noise**. The echo service is easy to learn: at most
0.04% of requests were screened in any round. These figures say nothing about the cost of screening.

## Roofline

A copying proxy needs two reads and two writes per request. In `perf`, 92% of HAProxy's time is in the
kernel, and 94% of the guard's (90% with 100 filters). So no change in user space can gain more than a
tenth on small requests. The expectation of beating HAProxy by 20 to 30% there was wrong.

## Options

| Option | Result by itself | Choice |
|---|---|---|
| Asio for the data path | Not measured. It needs a buffer per pending read, or an `epoll_ctl` per wait. | An edge-triggered loop with one shared buffer |
| Reads of 256 KiB | 1 MiB replies (3 rounds): 722 us of CPU, against 1,278 for HAProxy's 16 KiB | Kept; reads shrink to 16 KiB as connections multiply |
| Deferring writes to the end of each loop iteration | 31.2 us per request, against 30.3; in a noisier run 34.9 against 38.7 | Dropped, never committed |
| `splice` for bulk replies | 654 us per MiB, against 789 | Kept, after a read of 32 KiB or more |
| io_uring, `sendmmsg` | Not built: `do_syscall_64` is under 2% of the profile | |
| Shadow replay with 10% of a core | 267 us per connection, against 165 without shadow replay. Short rounds overstate it: they spend the budget saved between them. | The default is now 1% |

## Results with 100 filters

| Workload | Target | Requests/s | p99 ms | CPU us/request |
|---|---|---|---|---|
| 16 to 256 bytes, 64 connections | HAProxy | 36,936 (25,581 to 47,764) | 2.6 (2.0 to 4.0) | 27.3 |
| | Tocsin | 38,634 (30,432 to 46,985) | 3.2 (2.0 to 7.7) | 26.1 |
| the same, an earlier run | HAProxy | 23,392 (20,206 to 42,833) | 4.3 (2.6 to 9.2) | 42.6 |
| | Tocsin | 22,233 (17,293 to 40,517) | 4.4 (2.3 to 9.4) | 44.9 |
| 1 connection | HAProxy | 4,329 (3,627 to 5,612) | 0.40 (0.34 to 1.3) | 102 |
| | Tocsin | 4,700 (3,924 to 5,831) | 0.46 (0.28 to 1.0) | 102 |
| One request per connection | HAProxy | 5,616 (4,036 to 7,631) | 10.4 (8.2 to 18.3) | 168 |
| | Tocsin | 5,125 (4,588 to 7,757) | 15.5 (11.5 to 25.0) | 177 |
| 64 active, 9,900 idle | HAProxy, 41 MiB PSS | 34,179 (27,292 to 38,448) | 5.4 (3.2 to 7.3) | 28.1 |
| | Tocsin, guard 21 MiB PSS | 30,091 (21,424 to 34,882) | 6.9 (4.3 to 9.3) | 31.5 |

The limit of 20,000 descriptors does not allow 10,000 proxied connections. The remaining figures were
taken with the earlier 10% shadow budget.

| Workload | Target | Requests/s | p99 ms | CPU us/request |
|---|---|---|---|---|
| 1 MiB replies | HAProxy | 811 (742 to 905) | 22.1 | 1,174 |
| | HAProxy, 256 KiB buffers | 1,530 (1,348 to 1,624) | 8.9 | 625 |
| | HAProxy, splice | 1,375 (1,296 to 1,807) | 9.9 | 687 |
| | Tocsin | 1,530 (1,289 to 1,925) | 8.9 | 608 |
| 60,000-byte echoes | HAProxy | 5,323 (4,313 to 6,403) | 6.9 | 169 |
| | HAProxy, 256 KiB buffers | 12,748 (12,159 to 13,984) | 5.2 | 70 |
| | HAProxy, splice | 16,408 (13,775 to 18,311) | 4.9 | 50 |
| | Tocsin | 13,045 (8,491 to 14,020) | 5.6 | 67 |
| UDP, 64 flows, none lost | bare service, three cores | 295,507 (226,519 to 347,085) | 0.6 | |
| | Tocsin | 38,301 (30,317 to 43,555) | 3.9 | 25.5 |
| UDP, 1 flow | bare service, p50 88 us | 9,279 (8,100 to 9,682) | 0.4 | |
| | Tocsin, p50 189 us | 4,118 (3,320 to 5,622) | 1.3 | 73 |

| Filters | CPU us/request | CPU us/connection | Guard PSS MiB |
|---|---|---|---|
| 1 | 39 (29 to 59) | 265 | 7.2 |
| 100 | 33 (26 to 54) | 269 | 7.4 |
| 1,000 | 38 (26 to 49) | 249 | 8.2 |
| 10,000 | 44 (31 to 51) | 276 | 18.2 |

The crash and exec monitors had no measurable cost: 246,498 requests/s with them and 242,022 without.

## Misses

- Small-request throughput equals HAProxy's within the noise and does not beat it. The median p99 was
  worse in every such workload, by half under churn. Shadow replay on the same core is the suspect,
  which has not been isolated at the 1% budget.
- HAProxy with splice is faster on uploads: the guard must read input and copy it to the session log.

## Key exchange groups

A profile of the TLS toys beside variants had half of all samples in libcrypto. The test machines' OpenSSL policy prefers
P-384, which `openssl speed` runs 1,184 times a second, against 29,981 for X25519. A handshake needs two such operations
on each side, so `portal`'s 2,200 handshakes/s alone need 3.7 cores. The load generator was saturated too. The benchmark
now takes the clients' group as an option. The guard keeps the system's policy, and offers the service the client's
permitted groups, so a cheap handshake no longer causes an expensive one. With X25519 clients and a same-address flood,
that changed the failed sessions of 300 from 176 to 129 on `invoices`, and from 204 to 225 on `portal` (one run each, loaded
machine): no gain is shown.
