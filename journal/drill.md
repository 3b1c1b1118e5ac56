# The drill, and the fault scenarios on real processes

## Design

The drill has to time 1,000 agents on 32 cores without using those cores, and judge them from outside.

| Question | Choice | Rejected, without building it |
|---|---|---|
| When is a host protected? | The agent's `filter_saved` event, read from its log ten times a second, confirmed by one audit. The controller used 84 to 135 ms of CPU during a 1,000-host baseline flood. | Status polling costs the agents CPU. Polling with triggers makes new origins. |
| Ports and faults | One network namespace, with a loopback address for each host. | A namespace for each host needs a bridge and gives no further fault. |
| Hostile hosts | They run `tocsin-hostile` from the start and are activated at the release. | Replacing 300 agents mid-run adds thousands of handshakes that a real compromise does not cause. |
| Several machines | Each appends events to a record, and one function judges the merged records. | A coordinator would take commands over the network. |

## Mistakes in the drill

- **The network faults did nothing, and their tests passed.** nftables 1.0.6 compiles
  `th sport != P th dport != P` into one 32-bit comparison, which accepted every packet. Only the
  origin-crash scenario showed it, because it also had a lower bound on its time. Network scenarios
  now require dropped packets, a closed gate or a catch-up after the fault.
- **A killed origin still delivered its alert**, because its kernel retransmitted after the heal, even
  9 s later. `tcp_orphan_retries=1` did not stop that. A rule that drops data of ownerless sockets did.
- **A full tmpfs did not fail the commit**, apparently because it overwrites log blocks that the store
  already owns. The expectation of an "unsaved" report moved to a new `failing-disk` fault.
- **Triggers and benign requests shared a client address**, so the guard's fairness could not separate
  them. One paused host recovered in 4.2 s before the change and 0.5 s after it (different runs and load).
- A gate that closed just after a 2.3 s cut counted as a connected host's. A closure within 3 s of a
  fault's start now belongs to that fault.

The last three changed a test after a poor result. A model that wrote none of the drill reviewed their
diffs, without running the old versions:

| Change | As strict? | Reason |
|---|---|---|
| Full disk (4ef8c4a) | Yes, except for one bound | `failing-disk` has every condition of the old scenario, and `tests/system/test_host_faults.py` requires the "unsaved" report on a real full tmpfs. But `full-disk` also lost `last_enforced_ms <= 3000`, which the cause did not require, so its hosts have no time bound. |
| Source address (75620de) | For safety yes, for recovery time no | No rule or limit changed, but the workload is easier: benign requests now precede the triggers. That fits a worm on other hosts. The 4.2 s is real behaviour for a client that shares an attacker's address, as behind NAT, and no scenario measures it now. The [promise check](promise-check.md) still uses one address, and saw 9.7 s. |
| Gate closures (ae92eba) | Yes, against the promise | The old rule rejected a closure that P4 allows. The new one exempts only a host that the fault interrupted, for P4's 3 s. Other hosts' closures and the rule for failed benign requests are unchanged. |

The review found a fourth change. From 2e04e95 the audit omitted the second bug's near miss unless that
bug was triggered, which is weaker. That near miss and the full-disk bound are now restored. The
1,000-host and 10,000-host runs after the baseline used the weaker audit.

### Simultaneous triggers

Machines fixed their release time from clock samples taken while they started hosts, so the triggers of `--detectors` were
226 ms apart. They now fix it one second before the release, which gave 2 ms. Merged times always used the best sample.

### Closures after a flapping partition

With `--hosts 1000 --deadline 3s --fault flapping-partition:site-1:0s:10s`, two gates of the flapped site
closed 0.4 s after the last heal and counted as connected hosts'. A model that wrote neither the lease
nor the drill judged the rule wrong, not the lease:

- The fault's end truncates its last cut, so that cut can be shorter than the lease. A host that has
  detected it keeps 400 ms of its lease and answers the drill's recovery probe in that time. It then
  closes unless a quorum answers, and TCP may wait up to 1 s to retransmit.
- Until an answer arrives, the host sees exactly what it would see if the cut went on, and then P4
  requires it to close. Any lease has this window; a later revocation would only move it.
- The same cut as a `partition` fault was already excused. The rule missed it only because the record
  had no event for the later cuts.

The record now has `cut_repeated` for each affected host, and the 3 s count from the start of that
host's last cut. Counting from the heal, or from the fault's end, would excuse more and was rejected.
The rule for failed benign requests is unchanged. The 1,000-host run was not repeated for this change.

## Results at 1,000 hosts

Real processes in 8 sites, on an otherwise idle 32-core AMD EPYC virtual machine, CPU steal under 1%.
**Each row is one run with seed 1.** A run takes one to three minutes, and 20 seeds were not run.
Recovery is the time from the end of the fault to the slowest host's first answered request.

| Scenario | Commit | Last connected host | Other figures | Result |
|---|---|---|---|---|
| quiet | 75620de | 322 ms | | passed |
| variants | 75620de | 453 ms | 24 origins, 1 valid check per host | passed |
| mostly-patched | ae92eba | 226 ms | no penalty | passed |
| failing-disk | 75620de | 317 ms | 0 of 323 triggers passed | passed |
| alert-on-small-side | 75620de | 574 ms after the heal | recovery 1.0 s | passed |
| patched-transit | ae92eba | 461 ms | recovery 4.1 s | slow |
| partition (183 hosts) | ae92eba | 228 ms | 0 of 438 triggers passed, recovery 5.1 s | slow |
| pause (100 hosts) | 75620de | 319 ms | 0 of 371, recovery 3.1 s | slow |
| old-disk (100 hosts) | 75620de | 337 ms | 0 of 410, recovery 7.6 s | slow |
| fleet-restart | ae92eba | 319 ms | 0 of 2,569, recovery 42 s, 1 benign timeout | **failed** |
| scan-traffic | 67ed0c4 | 265 ms | 1,005 gate closures, 3 benign requests blocked, audit timed out | **failed** |
| hostile-variants | ae92eba | 35.7 s | 2,633 closures, 1,368 blocked, 3 hosts failed the audit | **failed** |
| hostile-variants | 67ed0c4 | 10.9 s | 993 closures, 85 blocked, 3 valid and 46 refuted checks | **failed** |
| small-site | a0fe992 | 16.3 s | 678 closures, 1,107 blocked | **failed** |
| small-site | 67ed0c4 | 7.2 s | 15 closures, 76 blocked, 3 valid and 47 refuted checks | **failed** |
| partition-liars | ae92eba | 49.6 s | 696 closures, 71 blocked | **failed** |

Three more runs had no result after 190 s: hostile-variants at a0fe992, and scan-traffic twice. The
other scenarios, including second-bug, have no result at this size.

### Open faults

1. **30% hostile hosts overload one machine.** An honest host's share is about 45 ms of CPU per second,
   and a forged alert costs about 7 ms. In a profile at the same density, workers and replicas had 45%
   of the CPU, agents 26% and the hostile processes 13%. Leases then lapse and benign requests pass the
   drill's 20 s timeout. Fewer retries of hanging checks and pacing of single-sender alerts, with
   other changes, gave the gains in the table; their separate gains were not measured here.
2. **Congested links close connected hosts.** With 5,000 packets per second into each site and scan
   traffic at 1.25 times that, the alert arrived in 265 ms, but gates then closed and at least 31 hosts
   still did not answer in the audit. Peers lost 9.2 million packets, against about 1,350 in a passing
   200-host run, while most cores were idle. The likely cause, not confirmed, is that widened lease
   samples and redials fill the link by themselves.
3. **Recovery misses its 1 s target.** Returning hosts had their filters about 1.2 s after a partition
   healed. The rest is probably screening: just after an alert no host has learned a safe path.

## Results at smaller sizes

Real processes on a busy shared machine, one run each.

- 36 hosts: all 26 scenarios pass, without speed targets.
- 100 hosts on 8 cores, 30% hostile and 15% loss for ten minutes (92c7ca1): 1.28 million dropped
  packets, no gate closure, no benign request blocked.
- 200 hosts: hostile 276 ms, hostile-variants 687 ms, hostile-loss 304 ms, scan-traffic 228 ms, second
  bug 4.7 s (a miss). Recovery: pause 0.43 s, partition 1.16 s (a miss), with liars 2.1 s.
- 250 hosts on 8 cores, 30% hostile and 500 variants (92c7ca1): 5.3 s, with no closure.

## Not covered

One machine adds no WAN delay (this kernel has no netem). The `trickle` behaviour delays whole
messages and does not split TLS records.

## Wrong guesses up to 0.5.0

- With `kernel.pid_max` at 32,768, the audit of 1,000 hosts took 200 s longer than in 0.4.0, or timed out. More screeners were the first guess, but 0.4.0 starts as many. The cause was three new writer threads
  for each agent, on top of 28 tasks. They now end after a second without work.
- After a lost login, the drill excused any reply (15e00fd). It now excuses only the toy's declared refusal.
