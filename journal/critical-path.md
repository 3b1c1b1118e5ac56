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

[performance.md](../docs/performance.md) has the figures for 1,000 hosts. The version is still slower than 0.3.0.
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
