# Where the time goes

## The question for real machines

A 32-core machine holds 1,000 agents, with one or two hops between sites and hosts. It cannot show how a fleet of 40,000 divides its time
between the origin, the WAN, the hops inside a large site, checks of forgeries and each host's own work, nor who the last 0.1% are.
The simulator assumes fixed CPU costs. So: **in an outbreak among 40,000 real agents, when does each phase end, what do hosts wait for, and why
are the last ones last?** And do connected hosts stay open, also while machines fail at the peak?

[The second series](#the-second-series), after the speed work, asks what that work gained at full size, whether the lease holds among 200 and 600 sites,
how soon a restarted host serves, and whether idle cores meet the WAN target of 60 ms.

## Method

Real machines, with the product of 0.6.0 at e9880d05, before this round's speed work. 250 eight-core virtual machines, MTU 1,500, `freight`,
30% hostile, 100 benign sessions/s in all, and 80 ms and 5% loss between sites. Seven sites have 18 to 53 machines, and the others one.
The tables are those of [`tocsin drill`](../docs/drill.md#where-the-time-goes). **Each column is one run.** After the first, the 13 machines that
had not finished it were left out, so the others have 237 machines in 58 sites.

**The limit** is one WAN crossing (half of the shortest measured round trip), plus the [roofline](critical-path.md#roofline)'s 1.05 ms for
the origin and for each honest host that shares a core on the fullest machine. It allows nothing for forgeries.

## The table

Times are ms from the trigger at which 50%, 90% and the last of the honest hosts had finished.

| | 40,000, kernel path | 40,000, proxy | 2,000, kernel path |
|---|---|---|---|
| Hosts for each core | 21 | 20 | 1 |
| **Limit** | **62** | **62** | **43** |
| Detected (origin) | 1 | 56 | 1 |
| Alert built (origin) | 19 | 94 | 12 |
| Received | 153, 212, 2,680 | 278, 329, 5,708 | 60, 96, 108 |
| Check started | 169, 824, 11,958 | 286, 681, 10,693 | 60, 96, 205 |
| Proved | 242, 1,594, 16,358 | 348, 1,037, 17,285 | 63, 98, 211 |
| Forwarded | 243, 1,598, 16,358 | 349, 1,039, 17,286 | 63, 98, 214 |
| Filter derived | 402, 1,866, 18,314 | 488, 1,374, 18,167 | 66, 101, 232 |
| Enforced | 504, 2,040, 19,234 | 580, 1,745, 19,197 | 70, 105, 236 |
| **Saved and enforced** | **504, 2,045, 19,234** | **580, 1,745, 19,197** | **71, 106, 236** |
| Closures of connected hosts | **32** | **144** | 0 |
| Other failures | **One host infected, one without a filter after 22 s** | **2 benign requests timed out** | None |

**Both full-size runs failed.** They were ended 22 to 24 s after the trigger, when 16 and 13 machines had not finished their audits. 0.4.0 took 326 to 349 ms for half of
the hosts and 1.1 to 1.6 s for the last, on other machines of the same kind. The two versions were not run alternately, so the share of the product in that difference is unknown.

Until 90% had finished, the mean host spent its time in these states.

| ms | 40,000, kernel path | 40,000, proxy | 2,000, kernel path |
|---|---|---|---|
| Waiting for the origin | 19 | 94 | 12 |
| Waiting for its sender | 130 | 180 | 48 |
| Last hop, from the sender's forwarding | 11 | 12 | 4 |
| Queued behind other checks | 188 | 112 | 0.6 |
| Check | 157 | 107 | 2.6 |
| Derivation, with its trial | 140 | 130 | 4.1 |
| Enforcement | 101 | 109 | 4.1 |
| Disk, beyond the enforcement (median commit) | 0.7 (5.0) | 0.4 (4.1) | 0.3 (1.9) |
| Finished | 1,298 | 1,000 | 30 |
| *Sampled hosts, from 40 ms before the trigger to their filter* | *881* | *900* | *118* |
| CPU time of all their threads | 33 | 36 | 14 |
| Of that: agent; worker; replicas; supervisor or launcher | 16; 9; 3; 4 | 15; 9; 6; 5 | 6; 5; 2; 0 |
| Time in run queues, summed over threads | 1,819 | 1,677 | 11 |

So at full size a host computes for 4% of its time, and the disk and its last hop take under 2%. It mostly waits for a core.

## Why the last were last

| Last 10%, by cause | 40,000, kernel path | 40,000, proxy | 2,000, kernel path |
|---|---|---|---|
| A slower machine | 2,680 | 2,759 | 49 |
| Other checks; own work | 63; 53 | 19; 10 | 0 |
| A late sender; the network | 0; 4 | 0; 12 | 61; 30 |

The last host of the kernel run received the alert after 222 ms and 10 hops. It queued it for 5.1 s, and then one check took 11 s. Its neighbours on that
machine had first checks of 9 to 15 s without any queue. They had refuted no more forgeries than others (2 or 3). Their agents, at nice -15, read the alert within
about 30 ms, so probably the worker or its replica gets no CPU. Which step starves was not measured.

All 176 closures had the reason `no_quorum`, on 10 and 9 machines that were 86 to 98% busy. 170 were on machines with 21 to 44% CPU steal, and six on machines with 5 to 8%.

## How much shared machines distort this

- Twenty hosts share a core, and hostile peers and the network's tunnels use the same cores. The median machine is 25% busy before the release,
  **90% busy from the release on, before any true alert exists**, and 94% during the flood. Attack traffic, its senders and its refutation take two thirds of each machine. They were not separated.
- With one host for each core, the median time from receipt to filter is about 11 ms instead of 350, and the CPU time 14 ms instead of 33. That run also has a twentieth of the hosts.
- Memory did not limit: at most 4.9 of 32 GiB.
- The machines themselves are slowed by other load:

| CPU steal, kernel run | Machines | Saved: 50%, 90%, last | CPU ms for each host |
|---|---|---|---|
| Under 5% | 97 | 412, 772, 2,829 | 21 |
| 5 to 20% | 129 | 638, 2,699, 19,234 | 40 |
| More | 11 | 869, 5,289, 11,214 | 57 |

## Machines that fail at the peak

10,000 hosts on the kernel path. On 25 of the 237 machines all processes were killed about 0.1 s after the trigger, and started again 4 s later. That is no power loss: unsynced writes survived.
No connected host closed, and no benign request was blocked. The hosts of the other machines had their filters after 160 (half), 212 (90%) and 737 ms.
**The run failed all the same:** when it was ended after 32 s, nine restarted machines had not finished, and one host there had no filter.
**A restarted host served again only after 16.8 s** (median of 752; 90% after 22.5 s), on mostly idle CPUs.
One host that stayed closed for 22 s had its filter in its store, and refuted 70 forgeries meanwhile.

## What the first series suggested

1. **Hosts are busy, so give each less to do.** A check with its trial and patch, three to five refutations, and the agent's own 6 to 16 ms stand against a roofline of 1.05 ms.
   For the median host the trial takes 104 ms and the patch 65, against 48 for the check, because each wake-up waits for a core.
2. **The tail looks like starvation.** Nothing that a first check needs may run below the priority of the work that forgers can cause.
3. **Most sites need two WAN crossings.** The origin itself reached three hosts of other sites, and the median site got its first copy at 127 ms instead of 60. Even with idle cores that sets the time of 90%.
4. **Large sites take a median of 5 hops**, 11 for the last 1%, each with a check: 28 to 78 ms from a site's first copy to its median host.
5. **The origin** is the largest term once cores are idle: 12 of the 31 ms by which the median exceeds the WAN crossing.
6. **Catch-up among forgers takes 17 s**, where the lease aims at 3 s plus fetching.
7. The disk is not worth any work.

## The drill's own time

1,000 hosts on the kernel path, on one 32-core virtual machine, one run each:

| Concurrent audits | CPU steal | Start, s | Audit | Teardown | Last host, ms |
|---|---|---|---|---|---|
| 16 | 26% | 44 | 33 | 33 | **14,644, with 931 closures** |
| 64 | 4% | 35 | 12 | 18 | 545 |

The steal differs, so the gain of more concurrent audits is not isolated. With 16 the machine was half idle. During the start, the recorder of replica
specifications had 62% of the busy samples. Each of its runs makes 15,000 `stat` calls, mostly under `/usr/share/locale`.
The teardown is not explained: the hosts and the loader had ended within 6 s.

## The second series

The product at 8bdc589f, after the speed work, on 250 new machines with the same method, all on the kernel path. Each column is one run, and each cell
of a phase has the ms for 50% / 90% / the last. **Six of the seven runs failed.** Two things limit the comparison with the first series:

- **These machines had far more CPU steal.** During the flood among 40,000, the median machine had 10 to 12% instead of 5%, and 60 to 71 machines had over 20% instead of 11.
  The versions were not run alternately, so [compare equal steal](#at-equal-steal).
- **Up to ten machines of a run are not measured,** because one of their hosts was not ready, and the drill then records nothing there. Their agents still ran.
  Some were the slowest machines, so the true tail is probably longer.

One cause of that was a new bug. In the four large runs, 18 of 98,000 honest hosts still reported a minute after their start that their service did not listen.
In all seven cases that were captured, the service did listen. The observer had cached the absence of a socket that one read of `/proc/net/tcp` missed.
b4db7c8b fixes that, and was not run at this size.

### Full size

The third column leaves out 13 of the slowest machines, as the first series did. Other machines then became slow.
The 600 sites have 66 to 100 hosts. Two or three of them share a machine, with no delay between them.

| | First series: 40,000, 237 machines | 40,000 in 60 sites, 250 machines | The same, 237 machines | 50,000 in 600 sites, 250 machines |
|---|---|---|---|---|
| Hosts for each core | 21 | 20 | 21 | 25 |
| Honest hosts measured | 27,997 | 26,810 | 26,753 | 34,203 |
| **Limit** | **62** | **61** | **62** | **65** |
| Detected; alert built (origin) | 1; 19 | 1; 14 | 3; 16 | 1; 7 |
| Received | 153 / 212 / 2,680 | 161 / 262 / 6,867 | 170 / 290 / 20,965 | 223 / 434 / 6,889 |
| Check started | 169 / 824 / 11,958 | 178 / 604 / 17,953 | 184 / 654 / 20,965 | 238 / 658 / 11,938 |
| Proved | 242 / 1,594 / 16,358 | 351 / 1,060 / 34,168 | 359 / 1,214 / 36,209 | 407 / 1,010 / 17,924 |
| Filter derived | 402 / 1,866 / 18,314 | 427 / 1,207 / 34,302 | 433 / 1,373 / 36,210 | 480 / 1,150 / 18,768 |
| **Saved and enforced** | **504 / 2,045 / 19,234** | **460 / 1,290 / 35,232** | **466 / 1,498 / 39,034** | **516 / 1,254 / 18,945** |
| *Mean ms until 90% had finished* | | | | |
| Waiting for the origin | 19 | 14 | 16 | 7.1 |
| Waiting for its sender | 130 | 145 | 157 | 241 |
| Sending: the last hop | 11 | 26 | 32 | 19 |
| Queued behind other checks | 188 | 92 | 96 | 60 |
| Check | 157 | 182 | 194 | 168 |
| Derivation | 140 | 60 | 61 | 63 |
| Enforcement | 101 | 28 | 29 | 30 |
| Disk | 0.7 | 2.5 | 2.5 | 2.3 |
| Finished | 1,298 | 739 | 911 | 664 |
| Sampled hosts: computing; in run queues | 33; 1,819 | 26; 1,104 | 27; 1,299 | 26; 1,071 |
| *Hosts of the last 10%, by cause* | | | | |
| A slower machine | 2,680 | 2,600 | 2,569 | 3,086 |
| Other checks; own work | 63; 53 | 8; 28 | 18; 21 | 10; 4 |
| A late sender; the network | 0; 4 | 12; 33 | 12; 56 | 269; 52 |
| *Failures* | | | | |
| **Closures of connected hosts** | **32** | **872** | **1,268** | **349** |
| Infected after the detection | 1 | 0 | 0 | 0 |
| Benign requests that timed out | 0 | 8 | 26 | 2 |
| Measured hosts without an enforced filter at the end | 1 | 0 | 1 | 0 |
| Machines not measured: the listener bug; overload at the start | 0 | 5; 5 | 7; 3 | 3; 2 |
| Further machines that had not finished the audit | 16 | 8 | 15 | 14 |
| End of the run, s after the trigger | 22 | 40 | 40 | 44 |

One more machine of the second column was ready 11 s late. The target of 250 ms was met by 10 to 15% of the hosts.
A host still computes for 4% of its time. The run queue times are summed over its threads.

The last host of the second column received the alert after 121 ms, and its check took 34 s. Of the 517 checks over 5 s in the three runs, 516 were on machines with at least 20% steal.
On some machines that were not measured, the status shows replays that ended at their timeout or `stall_limit` without a verdict.

**Every closure had the reason `no_quorum`, and was on a machine that was at least 87% busy.** All benign timeouts were on machines with closures.

| Closures | 40,000, 250 machines | 40,000, 237 machines | 50,000 |
|---|---|---|---|
| Hosts; machines | 747; 21 | 1,059; 25 | 327; 22 |
| With at least 20% steal in the 3 s before; under 5% | 863; 0 | 1,261; 0 | 338; 1 |
| The agent had not run in time (`agent_delay_ms` over 500) | 333 | 522 | 294 |
| The agent had run in time | 539 | 746 | 55 |
| Median duration of those that ended, s | 7.8 | 7.6 | 11.3 |
| Not reopened when the record ends | 226 | 440 | 25 |

In each run, seven machines had over three quarters of the closures. Where the agent ran in time, its datagrams probably waited in the machine's tunnel, which was not measured.
The first series had 27 closures on machines with over 20% steal, in half the time. **Whether the steal explains all of the increase is unknown.**

### At equal steal

| Saved and enforced, ms (machines) | Under 5% steal | 5 to 20% | More |
|---|---|---|---|
| 40,000, first series | 412 / 772 / 2,829 (97) | 638 / 2,699 / 19,234 (129) | 869 / 5,289 / 11,214 (11) |
| 40,000, 250 machines | 370 / 578 / 2,089 (47) | 455 / 920 / 5,007 (132) | 665 / 3,335 / 35,232 (71) |
| 40,000, 237 machines | 378 / 611 / 3,342 (57) | 459 / 977 / 12,559 (120) | 767 / 4,761 / 39,034 (60) |
| 50,000 | 453 / 756 / 2,510 (108) | 524 / 1,200 / 6,980 (100) | 923 / 3,083 / 18,945 (42) |
| 2,000, first series | 69 / 102 / 119 (181) | 77 / 115 / 144 (42) | 109 / 159 / 236 (14) |
| 2,000, seed 6 | 66 / 101 / 110 (92) | 77 / 102 / 184 (90) | 123 / 188 / 258 (68) |

So among 40,000 the speed work gained about a tenth for the median host of a quiet machine, and a fifth at 90%. With moderate steal it gained
over a quarter and nearly two thirds. A quiet machine's host uses 18 ms of CPU time instead of 21. With idle cores the gain is within the noise.

### One host for each core

2,000 hosts in 60 sites. **The WAN target of 60 ms does not hold:** in the best run a tenth of the hosts met it, and the last host of the machines with under 5% steal took 110 to 127 ms.
The target is stated for 1,000 hosts, which were simulated in only 8 sites. Half the round trip bounds the clock error.

| | First series, seed 3 | Seed 3 | Seed 5 | Seed 6 |
|---|---|---|---|---|
| Honest hosts measured | 1,399 | 1,392 | 1,392 | 1,398 |
| **Limit** | **43** | **43** | **43** | **43** |
| Detected; alert built (origin) | 1; 12 | 4; 11 | 1; 3 | 1; 3 |
| Received | 60 / 96 / 108 | 68 / 99 / 133 | 59 / 93 / 151 | 59 / 79 / 131 |
| Check started | 60 / 96 / 205 | 68 / 101 / 210 | 61 / 95 / 309 | 60 / 90 / 212 |
| Proved | 63 / 98 / 211 | 74 / 107 / 213 | 66 / 103 / 314 | 65 / 97 / 224 |
| Filter derived | 66 / 101 / 232 | 77 / 112 / 215 | 69 / 108 / 319 | 68 / 101 / 228 |
| **Saved and enforced** | **71 / 106 / 236** | **86 / 140 / 236** | **76 / 132 / 323** | **79 / 134 / 258** |
| *Mean ms until 90% had finished* | | | | |
| Waiting for the origin | 12 | 11 | 2.8 | 3.5 |
| Waiting for its sender | 48 | 56 | 56 | 52 |
| Sending: the last hop | 4.2 | 6.1 | 6.4 | 6.4 |
| Queued behind other checks | 0.6 | 0.9 | 2.1 | 2.5 |
| Check | 2.6 | 7.0 | 5.9 | 6.3 |
| Derivation | 4.1 | 3.5 | 3.0 | 3.4 |
| Enforcement | 4.1 | 10 | 10 | 12 |
| Disk | 0.3 | 0.4 | 0.4 | 0.6 |
| Finished | 30 | 45 | 46 | 48 |
| Sampled hosts: computing; in run queues | 14; 11 | 16; 19 | 15; 20 | 15; 19 |
| *Hosts of the last 10%, by cause* | | | | |
| A slower machine | 49 | 124 | 116 | 138 |
| Other checks; own work | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| A late sender; the network | 61; 30 | 2; 14 | 17; 7 | 1; 1 |
| Sites whose first copy came from the origin's site | | 31 of 57 | 29 of 56 | 36 of 57 |
| Result | Passed | **Failed** | **Failed** | Passed |

No connected host closed, and no benign request was blocked. Each failure is one mostly idle machine that never became ready, so that its seven honest hosts are not measured.
The cause was not recorded, and is probably the listener bug.

### A tenth of the machines fail

10,000 hosts in 250 sites, one for each machine. All processes of 25 machines, and so of 25 whole sites, were killed 0.1 to 0.3 s after the trigger, and started again about 4 s later.

| | First series, 58 sites | 250 sites |
|---|---|---|
| Honest hosts measured | 6,998 | 6,895 |
| **Limit** | **47** | **48** |
| Detected; alert built (origin) | 2; 32 | 1; 8 |
| Received | 121 / 175 / 10,155 | 102 / 163 / 14,583 |
| Check started | 122 / 243 / 10,155 | 104 / 182 / 14,583 |
| Proved | 133 / 282 / 10,618 | 129 / 334 / 15,930 |
| Filter derived | 150 / 724 / 23,335 | 139 / 378 / 15,936 |
| **Saved and enforced** | **165 / 5,729 / 29,295** | **154 / 485 / 15,943** |
| *Mean ms until 90% had finished* | | |
| Waiting for the origin | 32 | 7.8 |
| Waiting for its sender | 214 | 109 |
| Sending: the last hop | 396 | 11 |
| Queued behind other checks | 3.7 | 2.2 |
| Check | 16 | 36 |
| Derivation | 44 | 11 |
| Enforcement | 48 | 16 |
| Disk | 0.4 | 1.4 |
| Finished | 4,975 | 290 |
| Sampled hosts: computing; in run queues | 14; 87 | 15; 117 |
| *Hosts of the last 10%, by cause* | | |
| A slower machine | 0 | 38 |
| Other checks; own work | 0; 0 | 0; 0 |
| A late sender; the network | 0; 0 | 1; 0 |
| A fault | 700 | 651 |
| Saved and enforced on the other machines | 160 / 212 / 737 | 148 / 247 / 631 |
| **Closures of connected hosts** | **0** | **0** |
| **From the restart to an open gate, s** | **16.8 / 22.5 / over 25** | **5.7 / 7.9 / 13.3** |
| Restarted honest hosts that reopened | 752 of 764 | 676 of 676 |

No host was infected after the detection, and no benign request was blocked. Eleven were lost on the killed machines. The median service itself started 2.4 s after the restart.
On machines with under 20% steal the last gate opened after 8.0 s. **The run failed all the same,** because the listener bug left three machines unmeasured.

## Is it a regression?

No cluster was available, so 35032918 and this version were compared on three cores, alternately. None of the three methods shows more work or more closures. None has 40,000 running agents or CPU steal.

| Method | 35032918 | This version |
|---|---|---|
| Real processes, 60 hosts, 30% hostile: an agent's main thread, ms of CPU time per second | 11.8, 13.3, 10.2 | 10.1, 14.3, not recorded |
| The same: closures; most ms of CPU time in any 250 ms, from 4 s after the start | 0; 23 | 0; 17 |
| Ten real, closed agents with a roster of 40,000 hosts in 60 sites (one run): ms per second; most in 250 ms | 11.6; 38 | 11.6; 14 |
| The same with 50,000 in 600 sites | The drill refuses that size | 9.1; 10 |
| Simulation, 640 hosts, 20 on each core, machines up to five times slower: closures of three seeds | 270, 313, 221 | 270, 313, 221 |
| The same: checks; ms to the median host's filter | 11,815 to 13,075; 5,755, 3,405, 427 | 7,448 to 8,691; 6,449, 6,010, 496 |

So slow machines close the same number of hosts in both versions, although the median host is later on them now. The bursts of 30 to 43 ms did not recur among 80 real hosts with 200 variants.
Their busiest half seconds had up to 27 ms, mostly in libsodium and the kernel.

A revision's 95 ms are spread over hashing, parsing and laying out 50,000 records, with no step above 10 ms. Vectors in place of a hash set and a map cut the two steps of `issuer_benchmark` from 73 to 81 ms to about 50. Only another thread would end the blocking, and that was not built.

## Mistakes

- A first full-size run was lost: copying files to the machines took 54 s of the 62 that I had allowed for the start.
- The first tables counted only audited hosts, which omitted the slowest machines and gave 13 s instead of 19.
- In the second series, 40 s were still too few for the audits of the slowest machines, and leaving out the slow machines of one run did not help the next.

## What stands in the way

1. **Saturated cores close gates and stall checks.** At 20 hosts for each core, the attack makes the median machine 86 to 88% busy before any true alert exists. Where another 20% of the CPU is stolen,
   hosts close for a median of 8 to 11 s, and a check can take 34 s. With 5 hosts for each core and as much steal, none closed. Only machines without steal, or with both versions run alternately, can show the product's share.
2. **The wait for a core, not the work.** Among 40,000 a host computes for 26 ms, and its threads wait for 1,100 ms. The median derivation fell from 104 to 49 ms, and the enforcement from 65 to 17, but **the median check rose from 48 to 147**.
   Probably all hosts of a machine now check at once, since they pass alerts on unchecked. With one host for each core the three take about 11 ms together, against a roofline of 1.05.
3. **The second WAN crossing.** Among 2,000 hosts, 37 to 48% of the sites get their first copy through a third site, after 90 to 99 ms instead of 47 to 59. That alone excludes 60 ms.
   Among 600 sites it is 516 of 572, and the median site waits for 162 ms. Waiting for the sender is then the largest state, with 241 ms.
4. **Hops inside a large site:** 49 to 142 ms from its first copy to its median host, in the seven largest sites of 40,000.
5. **A restarted host** opens after 5.7 s, about 3 s after its service has started. The slowest took 8 s even with little steal.

The origin (3 to 11 ms with idle cores) and the disk (under 3 ms) no longer limit.

## One machine

Real processes: `tocsin drill --hosts 1000` at eec88df8, on the kernel path of one idle 32-core virtual machine. Each column is one run, and all passed.
Each cell of a phase has the ms for 50% / 90% / the last. The limit is 1.05 ms for the origin and for each of the 31 hosts that share a core. The floor is `benchmarks/flood_floor.cpp`.

| | Seed 7101 | Seed 7102 | Seed 7103 |
|---|---|---|---|
| **Limit**; floor | **34**; 64 | **34**; 80 | **34**; 71 |
| Detected; alert built (origin) | 1.1; 5.7 | 1.3; 9.6 | 0.7; 4.0 |
| Received, and check started | 26 / 54 / 84 | 31 / 62 / 91 | 27 / 61 / 486 |
| Proved | 188 / 282 / 370 | 209 / 292 / 394 | 226 / 318 / 504 |
| Filter derived | 292 / 372 / 399 | 317 / 395 / 433 | 352 / 436 / 504 |
| Enforced | 324 / 381 / 402 | 364 / 421 / 439 | 399 / 459 / 506 |
| **Saved and enforced** | **326 / 381 / 403** | **365 / 421 / 439** | **400 / 459 / 506** |
| *Mean ms until 90% had finished* | | | |
| Waiting for the origin | 5.7 | 9.6 | 4.0 |
| Waiting for its sender | 23 | 25 | 27 |
| Sending: the last hop | 0.5 | 0.4 | 1.0 |
| Queued behind other checks | 0 | 0 | 0 |
| Check | 163 | 171 | 195 |
| Derivation | 89 | 101 | 108 |
| Enforcement | 34 | 43 | 47 |
| Disk | 0.9 | 1.0 | 1.1 |
| Finished | 65 | 70 | 76 |
| 16 sampled hosts: computing; in run queues | 9.5; 655 | 11.2; 695 | 11.9; 757 |
| Of the computing: agent; worker; replicas | 5.5; 2.8; 0.7 | 6.6; 3.2; 0.9 | 7.1; 3.3; 0.9 |
| The machine: % busy; % steal | 76; 0.4 | 73; 0.4 | 74; 1.3 |
| *Hosts of the last 10%, by cause* | | | |
| Own work; a late sender | 95; 5 | 89; 11 | 82; 18 |

The last host takes 12 to 15 times the limit, and the tail is only 4 to 9% of that. The alert has reached 90% of the hosts after about 60 ms, and then they wait for cores.
At the sampled 9.5 to 11.9 ms for each host, 32 cores need 300 to 370 ms, which is about three quarters of the run. **So each host must do less,** above all its agent, which has nearly 60% of the CPU time.
The last host of seed 7103 was an exception: it received the alert after 486 ms, of which the last hop took 191, and finished 20 ms later. That delay is not traced.

0.5.0 ran alternately, behind its proxy, and its last host took 341, 312 and 340 ms. The loss is in the check and the derivation. The shares of the data path and of other changes were not separated.

| Median host, ms | Delivery | Check | Derivation | Enforcement | Disk |
|---|---|---|---|---|---|
| 0.5.0 | 34, 35, 30 | 74, 71, 70 | 60, 45, 49 | 37, 30, 21 | 0, 0, 99 |
| eec88df8 | 25, 31, 27 | 158, 176, 195 | 89, 97, 104 | 21, 36, 38 | 0.1, 0.1, 0.1 |

At 6dc60e20 the drill took 441 and 440 ms, against 303 and 304 for 0.5.0. So the smaller gap now is due to slower runs of 0.5.0, and is no gain.

Some drills of eight hosts are slower than at 98672717. The commits were not run alternately, and had other seeds and machines, so the cause is unknown.

| Last host, ms | 98672717 | eec88df8 |
|---|---|---|
| `barcodes-jvm` | 631, 610, failed | Failed, 745, 839 |
| `orders` | 577, 580, failed | Failed, 807, 877 |
| `barcodes-node` | 119, 118, 112 | 134, 155, 121 |
| `documents-plugin` | 212, 184, 231 | 261, 277, 558 |

The failed run of `barcodes-jvm` at 98672717 also counted 2 of 825 benign requests as blocked. That was very probably the drill's accounting for an infected host, which has been fixed; the run's record was not available.

### Twenty hostile drills

Real processes: `python3 -m benchmarks.overload_drills --runs 1 --loads LOAD` at 9641a0bc, on the kernel path of one 32-core virtual machine, in the order of the rows. Steal is that of the flood only.
No benign request was blocked. A *crash* is a host whose service crashed once although no trigger preceded its filter.

| Load | Seed | Result | Saved: 50% / 90% / last, ms | Floor, ms | Closures | Steal, % | Origins |
|---|---|---|---|---|---|---|---|
| Idle | 644408779 | Passed | 1,892 / 2,437 / 2,780 | 278 | 0 | 9.8 | 465 |
| Busy | 2112986545 | **Failed** | 362 / 633 / 993 | | **8** | 3.3 | 41 |
| Idle | 273161647 | **Failed** | 349 / 490 / 719 | 57 | **4** | 1.6 | 48 |
| Busy | 1228171967 | **Failed; a crash** | 333 / 457 / 726 | | **3** | 0.2 | 19 |
| Idle | 2015523464 | **Failed** | 708 / 1,087 / 1,693 | 62 | **137** | 8.8 | 87 |
| Busy | 147605753 | **Failed; a crash** | 366 / 591 / 1,379 | | **62** | 0.6 | 69 |
| Idle | 848110357 | Passed | 296 / 432 / 655 | 49 | 0 | 0.1 | 23 |
| Busy | 2105666044 | Passed | 263 / 399 / 570 | | 0 | 0.0 | 17 |
| Idle | 1848633483 | **Failed** | 334 / 496 / 699 | 48 | **2** | 0.2 | 55 |
| Busy | 156409107 | **Failed** | 278 / 591 / 823 | | **2** | 0.0 | 28 |
| Idle | 2071731376 | Passed | 362 / 649 / 949 | 44 | 0 | 0.0 | 45 |
| Busy | 953157650 | Passed | 355 / 534 / 790 | | 0 | 0.1 | 51 |
| Idle | 320229671 | Passed | 501 / 699 / 1,370 | 50 | 0 | 0.1 | 51 |
| Busy | 1424384864 | **Failed; a crash** | 275 / 437 / 1,788 | | 0 | 0.0 | 39 |
| Idle | 1243729430 | Passed | 347 / 673 / 1,056 | 48 | 0 | 0.0 | 27 |
| Busy | 366729507 | **Failed** | 271 / 424 / 648 | | **1** | 0.0 | 24 |
| Idle | 1947158098 | Passed | 339 / 500 / 705 | 50 | 0 | 0.0 | 43 |
| Busy | 1079160743 | Passed | 315 / 443 / 605 | | 0 | 0.0 | 28 |
| Idle | 594780037 | Passed | 341 / 524 / 717 | 49 | 0 | 0.0 | 33 |
| Busy | 53177413 | **Failed** | 352 / 533 / 1,061 | | **1** | 0.2 | 29 |

The limit is 24 ms. The machine was at least 94% busy during each flood. Only the first one or two closures of each run were examined. They had the reason `no_quorum` and lasted 1.3 to 3.7 s.
**They began 4 to 30 s after the trigger, when every host already had its filter,** so probably during the audit, whose load was not measured.
Single runs at ffb9821b had taken 1,363 ms on idle cores and 963 ms on busy ones.
