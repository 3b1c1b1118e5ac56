# Real machines, and the agent at full size

## Forged checks decide the outbreak time

Real machines: 1,000 agents on 32 machines with 8 cores, 30% hostile, 80 ms between sites, 5% loss.

| Version | Last host | Median check in the slowest run |
|---|---|---|
| Shortly after `baseline` (3 seeds) | 756, 859, 1,171 ms | 25 ms; 411 ms at p99 |
| 4f6eaa2 (20 seeds) | median 280 ms, maximum 319 ms | |

In the first version half of the hosts had a filter after 115 ms, and the tail waited behind forgeries.
The changes in between bound the first attempt at a hanging alert and pace single-sender alerts
([alert-checks.md](alert-checks.md), [overlay-flooding.md](overlay-flooding.md)). They were not timed
separately on real machines, and the two rows come from different clusters. The LAN time did not move:
91 and 168 ms before, a median of 105 ms at b67bc76.

The first LAN seeds were given start times that the machines could not meet, twice. The merge rejected
those runs. Copy the files first, and allow 15 s.

At 10,000 agents, 13 share a core, and the median check took 143 ms in the slower outbreak run. That run
measures the machines more than the overlay.

## A faster block lookup gained nothing

In a profile of a hostile 120-host drill, the tracer's block index had 3.3% of all samples. A
direct-mapped cache in front of it was timed alternately three times (real processes, busy machine).

| | Check | Hanging forgery |
|---|---|---|
| Without | 4.0, 3.5, 4.3 ms | 7.2, 6.8, 7.8 ms |
| With | 3.9, 3.7, 4.8 ms | 6.7, 6.9, 6.8 ms |

That is within the noise, so it was not committed. The same profile gave workers and replicas 54 to 60%,
agents 27% and the hostile peers themselves 12%: about 108 ms of CPU for each host in 2.4 s. At 1,000
hosts that is 3.4 s of a 32-core machine, so no local optimisation ends the overload on one machine.
Once gates close, catch-up lifts the limits on checks, which probably feeds it. That is the next thing
to test. The overload is unstable: one run at 67ed0c4 took 10.9 s, and two at 7109d58 took 15.8 and
19.2 s.

[shared-core-overload.md](shared-core-overload.md) continues this.

## 40,000 real agents for the first time

Version 0.1.0 took 105 and 280 ms at 1,000 hosts (LAN and outbreak), and 436 and 1,425 ms at 10,000. The
runs in performance.md are of 31b4dfe, and those with 40,000 hosts of c1a08d3.

To choose a density I first ran 32 machines with more agents each.

| Agents per core | LAN | Outbreak |
|---|---|---|
| 31 (8,000 hosts) | 379 ms | Failed: 5.1 s, 10,386 gate closures |
| 20 (5,000 hosts) | | 952 ms |

The failed run overran its time, so two 1,000-host runs scheduled behind it started late on some machines
and were invalid. All 20 seeds were run afterwards.

I took 20 per core to be safe. At 40,000 hosts the LAN run passed and the outbreak failed. That run
differed in two more ways, so the cause is not isolated: the fleet had 8 times as many hostile origins, and I
had put the 80 ms round trip on every link instead of only between sites. CPU use was 72 to 93%, with up to 18%
steal. 1% of the closures came by 0.8 s after the trigger, and 40% between 1.6 and 2.0 s. So sudden a change
across 253 machines suggests the chain of suspicion in [overlay-lease.md](overlay-lease.md), not each
machine's own overload. The simulator predicts 4.5 s for those machines; I should have asked it first.
Three of 256 machines had broken tunnels before the runs and were left out.

## 40,000 real agents with 0.4.0

All figures are from real machines. [critical-path.md](critical-path.md#real-machines) has the results of de2722e.

**Layout.** The network had only eight classes of machines, so 60 equal sites would have left some pairs of sites without
delay, or put it inside sites. Seven sites of 18 to 53 machines and 53 sites of one machine give exactly 80 ms and 5% between
sites and none inside. Every machine was ready before the release, the sampled ones in 6 to 13 s, and none used over 2.7 GiB.

**The last 0.1%** are 27 hosts. Times are their means in ms, beside the median of all hosts.

| | Delivery | Queue | Check | Derivation | Enforcement | Save | Earlier failed checks | Hosts by machine (CPU steal) |
|---|---|---|---|---|---|---|---|---|
| All, seed 1 | 150 | 0 | 77 | 50 | 30 | 0 | 3 | |
| Seed 1 | 257 | 143 | 656 | 254 | 136 | 27 | 3.8 | 27 (45%) |
| Seed 2 | 189 | 127 | 409 | 142 | 137 | 8 | 3.1 | 15 (6%), 7 (3%), 5 (20%) |
| Seed 3 | 245 | 176 | 340 | 218 | 146 | 18 | 3.8 | 15 (19%), 6 (27%), 6 (5%) |

I expected the tail to be check cost times forgeries. It is not: these hosts had checked about as many as the median host,
and no host more than 11 before its proof. The alert reaches them in about a fifth of their time. Then every stage waits for a
core, on machines that are 87 to 95% busy. The median machine finishes in 0.5 s. The slowest has heavy steal or, in seed 2,
140 honest hosts instead of 112. In a whole run no host refuted more than 26 forgeries, against 130 with 0.3.0.

**Closures.** All four had the reason `no_quorum`. In seed 1 they came 4.6, 29.0 and 29.2 s after the trigger, on one machine with 39%
mean steal, and lasted 2.0 to 3.8 s. In seed 3 one came at 20.9 s, just after a second with 38% steal, and the agent reopened as
soon as it noticed. Three fell in the audit, which starts a screener on every host. The records do not show how late these
agents ran, so it is unknown whether the lease's condition of one run per 500 ms held.

**Rehearsals** at the same 20 agents per core, one run each, on different clusters:

| Commit | Hosts | Benign sessions/s | Median, ms | Last host | Closures | Slowest benign session |
|---|---|---|---|---|---|---|
| 0a2a270 | 2,560 | 100 in all | 330 | 825 | 0 | 0.5 s |
| 0a2a270 | 2,560 | 1 per host | 369 | 1,021 | 0 | 2.0 s |
| b6c3836 | 5,120 | 1 per host | 331 | 1,762 | 0 | 3.4 s |
| 341613b | 5,120 | 1 per host | 307 | 3,753 | 7 | 6.8 s |
| edd0a9b | 5,120 | 1 per host | 335 | 2,160 | 0 | 4.2 s |

One slow machine set each of the last three times. With load on every host, each starts a screener during the flood, which took 23% of
the samples in a local profile. The 40,000-host runs had only 100 sessions/s in all. With a session per host and second, the slowest of
250 machines would probably miss 3 s. That run, and one with `--detectors 2000`, did not fit the budget.

**Versions**, with 1,000 agents on the same 32 eight-core machines, in an outbreak:

| Version | Last host, ms |
|---|---|
| `baseline` (e756193), seeds 1 to 3 | 1,897, 1,902, 2,452 |
| 0.3.0, seeds 3 to 6 | 133, 144, 138, 146 |
| 341613b, seeds 1 to 3 | 139, 144, 233 |

Seeds 1 to 3 ran alternately. Those of 0.3.0 with seeds 1 and 2 were invalid, because hosts had a filter before the trigger, so
its seeds 4 to 6 ran eight minutes later. At this size 0.4.0 is no faster than 0.3.0.

**Power cut.** Nine of 32 machines, one site, lost power for 5 s at edd0a9b. The cut was aimed at the flood but came after its end at
346 ms. No filter was lost, and the site served 4.6 s after its restart. A cut during the flood has run only in the simulator, and
as killed agents on one machine.

## Memory with 10,000 filters

The agent and its helpers first used 39.3 MiB PSS, 23.6 of it in the agent, which held every filter
twice: decoded, to judge coverage, and encoded, to restore a restarted guard. It now keeps at most 256
decoded filters, because "screened" is a safe answer for coverage, and reads the others from the store.
A `fleet status` over 40,000 hosts left the agent at 50 MiB until it returned its free heap after
replies. [performance.md](../docs/performance.md) has the result.

## Why 1,000 agents on one machine take twice as long as in 0.3.0

On an idle 32-core machine the last host took 341 ms at 36b6556, and 172 ms at 0ff7a88. The profiles below
are of real processes on a loaded machine: `perf record -e cpu-clock -k CLOCK_MONOTONIC -- tocsin drill`,
cut to the window from the first `alert_raised` to the last `filter_saved`.

| CPU ms per host | 1,000 hosts, 0ff7a88 | 7996fec | 150 hosts on 5 cores, 0ff7a88 | 20f5fb8 with 7996fec's change |
|---|---|---|---|---|
| Agent | 1.26 | 2.67 | 1.69 | 3.14 |
| Worker | 2.00 | 2.02 | 1.83 | 2.46 |
| Supervisor | 0.01 | 0.50 | 0.02 | 0.77 |
| Replicas and live service | 0.18 | 0.40 | 0.17 | 0.69 |
| Screeners | | 0.21 | | 0.01 |
| All processes | 3.56 | 6.02 | 3.82 | 7.45 |
| Window, in ms of wall time | 202 | 535 | 137 | 340 |
| Agent, in the second before the alert | 0.59 | 4.99 | 1.22 | 6.06 |

The 1,000-host columns are single runs, and the newer version's met more foreign load, so their windows are
not comparable. The others are medians of three simultaneous pairs, with `taskset` and `--benign-rate 15`.
That small drill reproduces the ratio. A large one needs over half of the default 32,768 process IDs.

- **The idle agent is the largest term.** Its rate before the alert, times the window, covers the agent's whole
  increase. For 1,000 agents it is 5 cores, 63% of that in the kernel. The lease and the WAN digests are the
  probable sources. They were not separated, and the drill measures them only seconds after the start.
- Agents also have simultaneous bursts in libcrypto, of 1 to 4 ms per host within 200 ms. Signature checks of
  witness statements would fit, but that is unconfirmed.
- **Patching the live service** is new work. Planning, with its ELF and CFI parsing, is under half of the
  supervisor's samples that could be unwound. The rest includes five injected system calls, each with two
  context switches, and TLB shootdowns. The trial in a replica repeats that work.
- **The trial is a new serial stage.** With 150 hosts on 5 cores, the median time from `alert_verified` to
  `filter_derived` went from under 1 ms to 69 ms, and from there to `filter_enforced` from 4 to 13 ms (one pair).
  Nearly all of it is waiting.
- The worker has no dominant function. Its largest entries are `openat` (0.19 ms), page faults (0.15) and
  `sendto` (0.12).

| Guess | Result |
|---|---|
| `PTRACE_POKETEXT` for each word | Trampolines and runtime already use `process_vm_writev`. All of the supervisor's `ptrace` calls take 0.01 ms |
| Replica replacement | It already waits until after the window |
| Datagram keys | libsodium takes 0.05 ms |
| Screeners | A start takes about 8 ms. Their number follows the benign rate, not the host count |
| Pinned replays cannot move to an idle core | 464 and 365 ms without pinning, 375 and 1,084 ms with it. Inconclusive, so not committed |

The screener still loaded the shared libstdc++. Linking it statically (7996fec) cut the CPU time from `exec`
to an immediate exit from 4.6 to 3.6 ms (medians of 300 alternating runs). That is too little to move the
time to the last host.

Next: attribute the idle agent's CPU time to timers and datagram types, and spread its bursts. Then map the
filter runtime before the replica's checkpoint and at the service's start. That removes three of the five
injected calls from both the trial and the live patch.
