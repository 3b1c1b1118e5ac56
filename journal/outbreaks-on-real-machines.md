# Outbreaks on real machines, before and after the work on limits

## The question

One 32-core machine has no WAN, and its few sites share one kernel. It cannot show which share of the tail is one slow machine, nor whether that machine closes connected hosts.
The fixes since [the last tables](where-the-time-goes.md) were never timed. So: **where does the time go now among 10,000 agents on 60 machines, do connected hosts stay open,
and what do the changes to the checks and the lease gain there?** 60 eight-core machines are the fewest that give each of 60 sites its own. If that passes, 40,000 agents are measured once.

No run of 10,000 passed. The full size is measured once all the same, because its last table predates all of these fixes: **do the changes to the lease keep connected hosts open among 40,000, where 349 to 1,268 closed before?**

## Method

Real machines: eight-core virtual machines with MTU 1,500, the kernel path, `freight`, `--hostile 0.3 --variants 2000 --deadline 3s`, and 80 ms and 5% loss between sites.
Among 10,000 hosts each of 60 machines is a site. Among 40,000, seven sites have 17 to 53 machines and 51 have one; three of 250 machines were left out beforehand because their links were down.
Processors differ between machines by up to a factor of 2. [The limit](where-the-time-goes.md#method) is one WAN crossing, plus 1.05 ms for the origin and for each honest host that shares a core.
The clock error is up to 42 ms.

## The table

Each column is one run, and **all failed.** A phase has the ms at which 50% / 90% / the last of the honest hosts had finished. The first two columns ran on the same machines with the same seed.

| | 10,000 at 14498a48 | 10,000 at a7367887 | The same, with 6 machines killed | 40,000 at a7367887 |
|---|---|---|---|---|
| **Limit** | **61** | **61** | **62** | **61** |
| Received | 64 / 122 / 1,232 | 69 / 124 / 1,120 | 68 / 126 / 1,505 | 71 / 129 / 5,452 |
| Check started | 71 / 175 / 2,430 | 76 / 178 / 2,485 | 75 / 172 / 2,381 | 78 / 219 / 6,670 |
| Proved | 195 / 412 / 3,784 | 199 / 433 / 3,972 | 208 / 388 / 4,800 | 217 / 489 / 19,423 |
| Filter derived | 261 / 499 / 3,812 | 263 / 542 / 4,069 | 282 / 466 / 4,813 | 299 / 589 / 19,423 |
| **Saved and enforced** | **291 / 526 / 3,817** | **291 / 574 / 4,209** | **311 / 488 / 4,822** | **327 / 615 / 19,769** |
| *Mean ms until 90% had finished* | | | | |
| Waiting for the origin; for its sender | 6; 61 | 7; 68 | 4; 67 | 6; 64 |
| Sending: the last hop | 8 | 9 | 9 | 14 |
| Queued behind other checks | 24 | 24 | 21 | 31 |
| Check; derivation; enforcement | 121; 57; 24 | 119; 57; 21 | 119; 56; 22 | 134; 65; 21 |
| Disk | 1.4 | 1.2 | 1.4 | 1.6 |
| Finished | 225 | 269 | 189 | 279 |
| Sampled hosts: computing; in run queues, summed over threads | 17; 449 | 17; 508 | 17; 463 | 18; 624 |
| *Hosts of the last 10%, by cause* | | | | |
| A slower machine | 407 | 497 | 263 | 1,998 |
| Their own crash; other checks; own work | 101; 64; 104 | 137; 7; 35 | 115; 92; 185 | 118; 200; 325 |
| A late sender; the network | 24; 0 | 23; 1 | 39; 6 | 80; 79 |
| *Failures apart from the time* | | | | |
| Closures of connected hosts | 0 | 0 | 0 | **356** |
| Infected after the detection | **1** | **1** | 0 | 0 |
| Benign requests that timed out | 0 | 0 | 0 | **7** |

The six machines were killed between 0.15 and 1.6 s after the trigger, and started again 4 s later. Their last gate opened after 24.5 s, which includes the start of 167 agents on eight cores.
Among 40,000, every honest host saved its filter, but 72 failed the audit or got none. The audit failures that I read were timeouts.

**The changes to the flood gained nothing that these runs can show.** A host computes for 17 ms before and after them. Among hostile peers that is probably mostly refutations, which were not separated.

## Why the last were last

- **10,000:** in the three runs, the last host was on the same machine, which had under 2% steal. In the two with the same seed its check took 2.6 and 2.7 s. Whether its processor was slower was not measured.
  In those two, only that machine and one other had a host over 1.5 s.
- **40,000:** the last host had the alert after 455 ms, and its check took 17.6 s. All 356 closures had the reason `no_quorum`. They were on six machines that were at least 93% busy, and 351 came with at least 20% steal.

| CPU steal among 40,000 | Machines | Saved: 50% / 90% / last, ms |
|---|---|---|
| Under 5% | 158 | 301 / 507 / 1,416 |
| 5 to 20% | 81 | 388 / 722 / 4,623 |
| More | 8 | 1,282 / 4,347 / 19,769 |

At under 5% steal the [second series](where-the-time-goes.md#at-equal-steal) took 370 / 578 / 2,089 ms, without variants and on other machines. It had 872 closures on 21 machines, of 71 with over 20% steal. Here 8 had that steal, so the lease's gain is not shown.

## Other runs of 10,000

| Commit, seed | Saved: 50% / 90% / last, ms | Closures | Remark |
|---|---|---|---|
| 14498a48, 11 | 380 / 697 / 10,960 | 0 | The last host's machine had 49% steal. Three machines were ready late. |
| 84eab763, 21 | 284 / 465 / 3,103 | 0 | Every host over 1.5 s was on one machine. |
| 14498a48, 21 | 291 / 525 / 4,052 | 2 | One machine is missing. |
| 84eab763, 22 | 518 / 930 / 2,760 | 0 | One machine is missing. |
| 14498a48, 22 | Invalid | 0 | The merged times were negative. |

The last three suffered from my mistake: with fixed start times, one machine's audit ran into the next drill.

At 14498a48, ten sites were also cut off for 14 s after the flood of one variant. Their 1,200 honest hosts reopened 1.5 s (half), 2.9 s (90%) and 25.1 s (last) after the heal, and eight sites within 3 s.
The slowest site's machine had 36% steal. That run was not repeated after the [fix of the reopening](bug-forgeries-delay-reopening.md).

## One machine

Real processes: plain drills of 1,000 hosts on 32 idle cores. Each pair of rows ran alternately on a machine of its own, so the two pairs do not compare exactly.

| Commit | Last host, ms | Mean ms: check; derivation; enforcement |
|---|---|---|
| 0.6.0 | 448, 488, 475 | |
| 14498a48 | 528, 517, 590 | 174 to 193; 99 to 113; 88 to 107 |
| 0.5.0 | 287, 342, 299 | |
| a7367887 | 382, 400, 389 | 129 to 154; 61 to 79; 22 to 33 |

Hostile drills of 1,000 hosts at 9f2be351, on a 32-core virtual machine, with random seeds. The wait is that of all virtual CPUs for the host's, during the whole drill.

| Seed | Last host, ms | Closures | Benign timeouts | Slowest benign session, s | CPU wait, s |
|---|---|---|---|---|---|
| 1470461651 | 911 | 0 | 0 | 2.8 | 9 |
| 1882616667 | 1,792 | 0 | 0 | 3.9 | 23 |
| 767856415 | **5,435, and a crash that no trigger explains** | **4** | 0 | 12.8 | 38 |
| 1576423612 | 2,289 | **1** | 0 | 9.8 | 42 |
| 796418994 | **3,136** | **1** | 0 | 9.9 | 93 |
| 485705156 | **21,701** | **306** | **565** | 20 | 188 |

The [twenty drills of 9641a0bc](where-the-time-goes.md#twenty-hostile-drills) took 0.6 to 2.8 s. The times here rise with the wait, but no other version ran alternately, so a regression is not excluded.

## What stands in the way

1. **Eighteen honest hosts share a core with their attackers.** A host computes for 17 ms and its threads wait for 450 to 620. Eighteen times 17 ms is the median time, so only less work, above all for refutations, can lower it.
   [The audit](outbreak-cpu-time.md#what-stands-in-the-way) is the largest known part of a check.
2. **The tail is one to six machines that cannot keep up.** A late host is hit by a variant, crashes, and becomes an origin, which adds work to that machine. No other host can check for it, since each must see the exploit itself.
3. **Agents that get no core for over a second close,** because they cannot tell that from a cut within 3 s.
