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

## 40,000 real agents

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

## Memory with 10,000 filters

The agent and its helpers first used 39.3 MiB PSS, 23.6 of it in the agent, which held every filter
twice: decoded, to judge coverage, and encoded, to restore a restarted guard. It now keeps at most 256
decoded filters, because "screened" is a safe answer for coverage, and reads the others from the store.
A `fleet status` over 40,000 hosts left the agent at 50 MiB until it returned its free heap after
replies. [performance.md](../docs/performance.md) has the result.
