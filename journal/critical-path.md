# One host's critical path

## Problem

On one machine the time to the last host is the CPU time of one host, times the hosts per core. Execution filters had
doubled it ([scale.md](scale.md)).

Unless labelled otherwise, figures are single runs of real processes: `tocsin drill --hosts 180 --benign-rate 18` on six
reserved cores of a busy virtual machine. CPU time is the sum of `sched_stat_runtime` from the trigger to the last
`filter_saved`. Runs of one commit differ by about 10%, so read each change in the column that it affects.

## Changes, in order

| CPU ms per host | Agent | Worker | Supervisor | Service and replicas | All | Last host, ms |
|---|---|---|---|---|---|---|
| 0.3.0 (0ff7a88) | 1.80 | 2.03 | 0.03 | 0.19 | 4.24 | 134 |
| 88ed689 | 2.68 | 2.61 | 0.81 | 1.15 | 8.03 | 253 |
| 19837b8: two injected calls, not five; no deferred patch for a lone process | 2.70 | 2.06 | 0.68 | 0.96 | 7.19 | 247 |
| 1788ab7: the watch runs in a spare replica, with no restore | 2.34 | 1.85 | 0.68 | 0.86 | 6.66 | 222 |
| bbe0bc2: plan a discarded check at the start | 2.03 | 1.59 | 0.49 | 0.75 | 5.33 | 176 |
| b27aac7: no `/proc` reads while a replica only waits for a CPU | 2.28 | 1.53 | 0.51 | 0.85 | 5.92 | 201 |

The agent's share falls with the window, because its idle work does. These were not timed apart: libsodium for Ed25519
(5c9a482); not killing the trial's replica at its hit, which had 0.2 ms in a profile (c021b35); and `PAGEMAP_SCAN`
(abe882d), which left the JSON API's time within the noise.

Under load each stop of a replica costs a wait for the CPU and cold caches. One traced check took 178 ms of wall time, of
which the trial and its ten stops took 150.

Mapping the runtime before the alert was not built. It would make the supervisor track every fork of a service without
filters. Putting the runtime into the trampolines' mapping removes the same three calls. Its address then follows from the
module's, and so is fixed for an executable without PIE.

A spare replica's start may have placed data elsewhere, so its run counts only if it finds the write.

## Roofline

The bound counts only unavoidable kernel work, at the costs measured here with cold caches: about 50 us for a ptrace stop
and its resumption, 15 to 25 us for a loopback packet, and 0.15 ms for the writes and the `fdatasync` of a commit. The system calls
are counted in traces of 88ed689.

| Work | Unavoidable | Estimated bound, ms | CPU ms now | System calls at 88ed689 |
|---|---|---|---|---|
| Valid check and trial | Three runs, seven stops | 0.5 | 1.46 (2.4 at f58040c) | 256 |
| Refutation | One run, a connection, a restore | 0.3 | 0.94 | Not counted |
| Hanging forgery | The stall limit | 1.3 | 4.33 | Not counted |
| Live patch | Three stops | 0.2 | 0.5, and the service's part | 95 |
| Hop | About 16 packets each way | 0.4 | 1.1 | 4 for each TLS message received |
| Save | Five pages, one `fdatasync` | 0.15 | 0.28 | 21 |

The first three rows are one run of `check-cost-benchmark 32` at 7c19ee9; the hop and the save are sums from a profile of 88ed689.
The bounds of a check, a patch, a hop and a save add up
to 40 ms for 1,000 hosts on 32 cores. What remains has a flat profile: no function of the agent has 5%.

## The idle agent

In the seconds after a 180-host fleet had opened (88ed689), a host woke about 50 times per second: 17 forwarded heartbeats, 10
bundles, 10 polls and lists, 5 round calls and demands, and 10 timers. It verified 2 to 11 signatures. That took 2.4 to 3.7 ms/s,
mostly for the wake-ups, so only fewer datagrams would cut it much. Reading the socket less often was rejected without a
trial, because alerts arrive on it too.

## Watches in interpreters

The first guess was that Node's 2,517 watchpoint stops came from an unknown owner, and a trigger on the callers above the slot was
written. It never ran: the owner was known, but three stale candidates started the watch early. Now a harmless store to the slot
suspends the watch until the next entry (89347c1). With three hosts, in ms:

| Toy | Origin's analysis | Receiver's check | Last host |
|---|---|---|---|
| `barcodes-node` | 176 to 63 | 148 to 49 | 331 to 121 |
| `barcodes-jvm` | 278 to 140 | 238 to 97 | 531 to 248 |
| `bookings` | 27 to 33 | 11 to 17 | 44 to 58 |
| `portal` | 82 to 79 | 41 to 45 | 161 to 163 |

About 45% of `portal`'s CPU time is the handshake of each connection; that machine's OpenSSL configuration prefers P-384.
Each run of `bookings` resumes and stops 65 threads. Resuming only those that are woken is the next step there.

## A standby screener

Each host's first request after the alert started a screener, during or just after the flood. Delaying that start would
let a variant restart the service, so one now starts with the service and waits for the first filter (097f027). It costs one more
frozen replica. Heap checks need another allocator and do not use it. With `--hosts 120 --benign-rate 120`, alternating, the last
host took 136, 140 and 120 ms against 152, 152 and 137. At 1,000 hosts and the default benign rate it gained nothing
measurable, and the gate closures remained, so screener starts are not their whole cause.

## Result

[Below](#one-machine) are later figures for 1,000 hosts. The version is still slower than 0.3.0.
At 7c19ee9 they were 249 ms three times (0.3.0: 280, 184, 194), and 417, 508 and 473 ms with hostile peers (435, 521, 446). Two
of those six drills failed, with one and two gate closures. At 23a6195, before the standby: 242, 217 and 252 ms (179, 202, 170),
and 537, 515 and 464 ms (448, 462, 445); one drill had 169 closures.

Unpinning a replay for 500 ms once it has waited 2 ms for its CPU gave 237 and 248 ms against 249 in those runs. That is
within the noise, so it was not committed. A third run of it left a host unprotected, for a reason that was not recorded.

The audit starts a screener on every host, which with its work takes about 40 ms of CPU. That was the first guess at the
cause of the gate closures, and it was wrong. In an earlier series, before a31c15b, all four hostile
drills and one of four others had closures: 5 on an undisturbed machine, and up to 722 with heavy CPU steal.

## Gate closures 5 to 7 s after the alert

At 8a964ea two of six 1,000-host drills failed, with 295 and 2 closures. Every worker replenished its replica pool exactly 3 s
after its check, so all did so together. For 3 to 4 s no core was idle, the run queues peaked at 2,000 to 3,100 tasks, and each
hop of a heartbeat waited for a CPU. The audit alone leaves about a quarter of the machine idle. Samples of 100 agents every 100 ms found
no event loop in an uninterruptible sleep.

| Variant, alternating, no hostile peers | Closures | Least remaining lease, ms | Agent's run queue wait in the worst of seconds 3 to 7, ms/s |
|---|---|---|---|
| 0bc61b4 | 0, 0, 16 | 855, 376, expired | 295, 399, 509 |
| The agent's event loop at nice -10 | 0, 0 | 1,192, 1,141 | 107, 158 |
| No replenishment while the CPU is saturated | 0, 0, 0 | 1,193, 1,200, 1,198 | 16, 17, 17 |

A higher priority needs a privilege and leaves the services starved, so 7b7f7c5 defers replenishment. The deferral needs a
usable replica, and ends at a random time 15 to 60 s after the alert. Twelve drills of it had no closure: five with hostile peers,
five without, and two with `--duration 12s`. The drill with 40,000 agents was not repeated.

## The system call tracepoint

With `observe_call` on `sys_exit`, the attached medians of `benchmarks.data_path` fell by 15 to 32 points, except for new TLS connections ([before](#data-path), [after](../docs/data-path.md#performance)).
That benchmark runs eight loaders side by side. So three workloads ran alone at 3cfbd050, alternating with a loader that does not attach that program.
Real processes, 3 s each, as a percentage of the bare throughput:

| Workload | With the program | Without |
|---|---|---|
| nginx | 76, 88, 72 | 91, 95, 85 |
| UDP echo | 74, 80, 82 | 80, 90, 80 |
| Redis | 88, 66, 92 | 103, 83, 77 |

nginx loses 7 to 15 points in each pair. The other two differences are within the noise.

## Earlier figures

These preceded the effect monitor and the changes of [host-critical-path.md](host-critical-path.md), and the targets in them are those of that time.
[performance.md](../docs/performance.md) has the current figures.

### Real machines

`tocsin drill --machines`, MTU 1,500, on virtual machines whose speeds differ up to twofold. An *outbreak* has 30% hostile hosts,
and an 80 ms round trip and 5% loss between sites. Half the round trip bounds the clock error.

**40,000 agents** in an outbreak, on 250 eight-core machines in 60 sites of 160 to 8,480 hosts, with 100 benign sessions/s in all
for 20 s (de2722e). No benign request failed, but **two runs failed** on closures.

| Seed | Half, ms | 99% | Last host (target 1,000) | Connected closures |
|---|---|---|---|---|
| 1 | 349 | 781 | **1,579** | **3** |
| 2 | 341 | 720 | **1,111** | 0 |
| 3 | 326 | 718 | **1,445** | **1** |

The last 0.1% waited for the CPUs of one to three machines.

**1,000 agents** on 32 eight-core machines. No connected host closed and no benign request was blocked.

| Scenario | Last host, ms | Target |
|---|---|---|
| LAN: median / maximum of 20 seeds (341613b) | **104 / 155** | 30 |
| Outbreak in 8 sites, likewise | **148 / 258** | 80 |
| Single outbreaks (b6c3836): 50 ms checks; 2,000 variants; 20 sessions/s per host | 449; 133; 156 | |
| Likewise `scans`, `weighbridge`, `pallets`, `drivers`, `seals`, `bookings` | 187, 219, 221, **424, 450, 503** | 250 |
| Likewise, detection with 30% infected | 117; **failed**, with 2 more infected | Under 1 more |

**Thin links**: 32 six-core machines in five sites, 30% hostile (341613b). The origin's site is 2 Mbit/s and 280 ms away. All runs passed.

| Hosts | Between the other sites | Three seeds, ms |
|---|---|---|
| 1,000 | 10 to 200 Mbit/s, up to 5% loss, 30 s | 333, 247, 254 |
| 4,000 | The same | 741, 849, 783 |
| 1,000 | 2 to 5 Mbit/s, 40 ms jitter, 15% loss, 60 s | 269, 341, 264 |

### One machine

Real processes on 32 virtual cores, three alternating runs of each version. `benchmarks/flood_floor.cpp` takes 60 ms.
The peaks are from `python3 -m benchmarks.protected_load TOY --phases peak_after --seconds 3`.

| | 0.5.0 (28f0a9a) | 0.4.0 |
|---|---|---|
| `tocsin drill --hosts 1000`, ms | 265, 286, 293 | 286, 240, 254 |
| With `--sites 8 --hostile 0.3 --variants 2000` | 1,976; 1,982; **2,899** | **1,836**; 1,393; 1,638 |
| CPU steal in those runs, % | 0.0, 0.1, 1.3 | 0.2, 0.0, 0.1 |
| Peak of `freight` before an alert, 1,000 requests/s | **18.3, 18.8, 15.9** | 33.9, 35.6, 40.4 |
| After it | **15.3, 14.6, 13.8** | 21.6, 27.9, 26.3 |
| Peak of `bookings` before an alert | 16.9, 16.9, 15.1 | 16.4, 20.4, 19.4 |
| After it | 8.8, 8.8, 6.0 | 8.0, 9.9, 9.8 |

**Each drill in bold failed one benign request, and that of 2,899 ms also closed two connected hosts.** There is little margin: with 5 to 8% CPU steal, two hostile
drills of b4f594e **took 3.7 and 3.8 s and closed 20 and 30 hosts**, and one of 0.4.0 took 3.4 s and closed 8.

A drill needs up to about 29 process IDs for each honest host, so 1,000 hosts nearly fill a `kernel.pid_max` of 32,768.

With 0.6.0 (895b335), `tocsin drill --hosts 1000` took **503 ms** on the kernel path on 32 idle cores, and 639 ms behind the proxy (d92d431), in one run each. Its start takes 76 s and its audit 58 s.
8a670f8, before the new screening and replicas, took 343, 355 and 368 ms, alternating with 301, 323 and 323 ms for 0.5.0. The slowdown is not traced.
It needs 31 process IDs for each host. A refutation is now audited, and costs 2.4 to 3.3 ms on loaded cores instead of the 0.9 below.

| CPU ms (`check-cost-benchmark 32`, 7c19ee9; `perf`, 88ed689) | Check with filter | Refutation | Hop | Save |
|---|---|---|---|---|
| Measured | 1.5 | 0.9 | 1.1 | 0.3 |
| [Estimated bound](#roofline) | 0.5 | 0.3 | 0.4 | 0.15 |

### Lease

Simulation (`sim_tests --gtest_filter='*LeaseReq*'`, 8318889; 40,000 hosts at 8b8a724): 2 Mbit/s, a 680 ms round trip, 30% hostile.

| Event | 300 hosts, median / maximum of 200 seeds | 40,000 hosts, one seed | Limit |
|---|---|---|---|
| A cut-off third with liars closes | 2.41 / 2.46 s | 2.48 s | 3 s |
| Serving after a heal at 15% loss; at 50% | 1.90 / 2.80 s; 3.20 / 4.80 s | 1.95 s; 3.15 s | 3 s; 5 s |
| After an outage of every site, with invented digests | 2.35 / 2.95 s | 2.75 s | 3 s |
| With listed but withheld alerts | 4.40 / 4.85 s | 4.55 s | 3 s plus fetching |
| With deferred or trickled forgeries | **67 / 70 s** | Not run | 3 s plus fetching |
| After a restart of the fleet | 4.00 / 7.55 s | 4.7 s | 10 s for 99% of sites |
| A site's Mbit/s in its busiest second of a restart | 0.90 / 0.97 | 0.96 | 1 |

An idle 700-host site uses 0.27 Mbit/s (**target 0.25**). Liars and forgers added under 0.25 on 200 seeds.

### Guard and agent

Real processes on 32 idle cores, three runs at b62cd80.

| Method | Result |
|---|---|
| `benchmarks.guard`, 7bc871c, medians: one core, 100 filters, small requests | Requests/s (p99 ms): screened **12,908 (9.5)**; skipping 39,779 (**8.2**); HAProxy without splicing 38,209 (2.8) |
| The same, 60 KB | **4,722 (4.2)**; **17,626 (1.2)**; 19,803 (1.0), and 27,360 (0.8) with splicing |
| `benchmarks.agent_footprint --live-hosts 24`: 10,000 alerts, dc4b3e3, one run on 6 cores | Serves 317 ms after a restart. Beside 23 other agents: 0.43% of a core, 30 MiB PSS. Alone, after every command: **0.55%, 41 MiB** |
| 500 agents in 10 sites | A directive reaches all in 80 to 115 ms; `fleet status` takes 306 to 337 ms. |

### Data path

`benchmarks.data_path`, eight workloads side by side, as a percentage of the bare throughput: the median and range of three runs of 6 s.

| Workload | Bare, 1,000 requests/s | Attached | After an alert | Proxied | After an alert | HAProxy |
|---|---|---|---|---|---|---|
| Redis `SET`, 50 connections | 68 | **89** (81 to 91) | 65 (60 to 71) | 46 (44 to 49) | 49 (44 to 53) | 52 (47 to 56) |
| nginx, 600-byte replies | 41 | **89** (83 to 100) | 54 (49 to 58) | 64 (61 to 65) | 66 (58 to 67) | 72 (69 to 80) |
| nginx, 60 KB replies | 19 | 95 (76 to 102) | 70 (55 to 79) | 72 (57 to 75) | 57 (51 to 76) | 76 (67 to 91) |
| nginx, one request per connection | 20 | **75** (63 to 79) | 56 (54 to 58) | 25 (23 to 28) | 27 (24 to 29) | 33 (32 to 39) |
| nginx, TLS | 26 | **84** (82 to 89) | 54 (36 to 59) | 54 (51 to 58) | 52 (44 to 56) | 72 (69 to 74) |
| nginx, one request per TLS connection | 1.2 | **89** (87 to 102) | 86 (81 to 91) | 14 (12 to 15) | 14 (13 to 15) | 95 (95 to 105) |
| PostgreSQL, one row by key, 16 connections | 9.3 | 97 (89 to 101) | 95 (89 to 96) | 99 (83 to 106) | 100 (94 to 112) | 120 (113 to 129) |
| UDP echo, 32 flows | 137 | 78 (74 to 81) | 47 (38 to 49) | 27 (26 to 30) | 27 (26 to 28) | |

These are of a9ba82c. **Bold cells miss the required 90%.** At 3f2ea7d each attached median was up to 14 points higher, except for 60 KB replies; the cause is not traced.
