# One memory budget and three CPU priorities

All figures are from real processes on virtual machines. "Shared" is 4 cores of a machine at a load average of 40 to 150; "idle" is 32 cores that ran nothing else.

## Problem

Version 0.5.0 failed on a host that was short of something. Replicas had the kernel kill a 250 MiB service ten times in 15 s on a 1,200 MiB host.
One busy process delayed a filter to 7 s, and two to 42 s. A memory shortage of 3 s delayed one by a minute. Hostile drills of 1,000 hosts closed connected hosts.

## Memory

| Option | Result |
|---|---|
| `oom_score_adj` only | Not measured alone. It saves the service, but each screener would restart into the next kill. Kept as the last resort. |
| A ledger: budget = available + the sum of replica sizes | Rejected on paper: a size that is too large inflates the budget. |
| Each pool reads the free memory itself | Rejected on paper: screening needs three screeners in turn, and nobody could displace one. |
| Admission on the available memory, less what granted replicas have yet to allocate | Chosen. |

| Host for a 250 MiB service and 200 MiB replicas (shared, one run each) | Service kills | Failed benign requests | Longest request |
|---|---|---|---|
| 1,200 MiB, 0.5.0 (as reported) | 10 | 130 to 172 of 1,300 | |
| 1,200 MiB | 0 | 0 of 1,650 | under 0.1 s |
| 660 MiB: one replica at a time | 0 | 0 of 1,640 | 1.2 s |

Two mistakes. One pass could grant a screener and revoke it before it had a process, which crashed the agent. And a revoked screener that was still
starting was not counted, so a second replica started beside it: 173 OOM kills of replicas at 520 MiB.
Killing a screener to displace it was rejected, because lost input passes unscreened after a few attempts. It is asked to exit when idle.

## CPU

A retry ran at nice 19, which is 1.5% of a busy core, and the attacker chooses whether a true alert needs one. At nice 5 alone (shared; a request of 66 ms)
the filter took 0.9 s beside one busy process and 1.3 s beside two. A slow check also waited 5 s at each level on a saturated machine, which made one test take
22 s instead of 6. It now waits only after a forgery.

An unprivileged process cannot raise a nice value again, so the agent sets a worker's priority from outside, by process group.

| Option for the packaged unit | Decision |
|---|---|
| `Delegate=cpu` with a child cgroup for each priority | Rejected on paper. A subtree has one weight against the services, so screening would outrank them whenever checks do. |
| A fixed `CPUWeight=` | The same, and it enables the controller for every service. |
| `LimitNICE=` | The limit is the target's, so replicas would need it too. |
| `CAP_SYS_NICE`, and the unit's own weight raised during a check | Chosen. The weight was tested on an ordinary file: no machine at hand had the version 2 CPU controller. |

## The drill with 1,000 hosts, 30% hostile and 2,000 variants

Idle machine, proxy data path, new seeds. The first two rows alternated, and so did the next three. Each later run also had changes to other modules.

| Version | Last host in ms, idle cores | Beside a busy process on each core | Longest benign session beside them, s | Failed drills |
|---|---|---|---|---|
| 0.5.0 | 3,314, 2,290, 2,046 | 4,313, 3,059, 2,880 | 19, 10, 14 | 5 of 6; four had closures |
| Priorities; screeners start at nice 5 (chosen) | 710, 1,888, 547 | 2,962, 554, 834 | 19, 4.6, 13 | 1 of 6: three benign timeouts |
| Screeners mount at nice -10 | | 1,357, 1,334, 1,560 | 6.6, 13, 7.2 | 0 of 3 |
| The same, after a random delay of up to 1.5 s | | 2,578, 1,747, 2,261 | 20, 6.6, 11 | 1 of 3: 19 closures |
| That delay, and mounts at nice 0 | | 1,507, 1,748, 2,338 | 5.0, 10, 13 | 0 of 3 |
| Screeners mount at nice -10, at 77289520 | 2,876, 2,320, 2,408, 2,543 | 2,612, 4,418, 2,565, 2,266 | 8.4, 18, 15, 20 | 2 of 8: six closures; two benign timeouts |

Priorities give the gain. Mounting at nice -10 was reverted: it did not shorten the benign sessions, and its drills were slower, although other changes may be the cause.
Three later pairs of drills without it each exceeded a limit of 170 s (earlier pairs took 116 to 147 s) and gave no figures; the virtual CPUs waited 25 to 111 s for their host.
At 6d642061, three idle drills took 59 to 62 s in all, against 48 to 55 s for 0.5.0. The last entries of their timelines were at 1,644, 2,490 and 3,392 ms, against 2,137, 2,693 and 2,903;
closures and benign failures were not recorded.
So the goal of 20 drills within 3 s without a failure is not met. Deferring screener starts past the flood
was a wrong guess, and was removed. So was PID exhaustion: the machine peaked at 22,400 tasks of 32,768.
The long benign sessions remain. The suspected cause, not traced, is that two further screeners on each attacked host take the machine's mount lock about 50 times each.
Sharing one screener among the three pools would remove those starts.

The benign request that failed "at 69 ms" in earlier drills was the drill's error. A trigger that had been forwarded before the alert ran after the live patch.
The execution filter ended the process without a `service_crashed` event, so the drill did not excuse the restart. Three of three recorded cases had a restart without a crash.

An idle host still has its standby screener and three replicas for each service. Without the standby, the drill would have half as many screener starts again.
