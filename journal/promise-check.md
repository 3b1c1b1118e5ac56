# The independent promise check

The drill was written with the product and judges itself. This check was written by someone who wrote
none of `src/`, from the promises, and shares no verdict code with the drill. Up to version 0.2.0 it found
no violation of P1 to P7: every failure on an unmodified build was a fault of the check. It then found
[two violations of P4](#two-violations-of-p4), and [misses of P2 and P6](#results-at-commit-20a6046) under load.

## How a client knows that a trigger reached the service

| Option | Result |
|---|---|
| The agent's `service_crashed` event | Trusts the system under test. |
| A status request before and after | Impossible while the gate is closed, which is when P4 matters. Kept for freight's final audit. |
| A toy that echoes a request before handling it (`toys/witness`) | Chosen. Each session's own bytes decide. |

Screening hides faults. Once a service has one filter, a variant of a bug whose filter was lost or
never fetched is screened and blocked, and clients see nothing wrong. So each round attacks a fresh
instance of the toy, and the checker also uses admissions: a second `filter_saved` for one bug, or a
reply that precedes the derivation of a missed filter. The audit's variants also teach a host: at
first the build without catch-up ended with every filter. The list is now taken before the audit.

## Builds that must fail (real processes, short form, seed 1)

| Removed | Change | Violations |
|---|---|---|
| fsync | `synchronous = OFF` | P3: 2 saved filters lost, 1 variant reached the service |
| Verification | A refuted alert counts as verified | P1: 10 forgeries accepted, 7 filters whose alert is harmless; P6: 5 benign sessions blocked |
| Catch-up | The cursor jumps to the peer's head | P4: 5 variants reached the service, 383 early replies; also P2 and P5 |
| Lease | The guard's deadline is 24 h ahead | P4: 14 variants reached the service, 50 replies while cut off |

SIGKILL keeps the page cache, so on one machine a preloaded library copies each file when it is synced,
and the power loss restores the copies. It does not model unsynced directory entries or torn writes.

## Fault mix

| Run | Proof to save: median, maximum | Heal to reopening: median, maximum |
|---|---|---|
| Real processes, 10 hosts on 2 cores of a loaded machine | 48 ms, 192 ms | 1.1 s, 2.0 s |
| Real processes, 30 hosts, loaded machine | 37 ms, 391 ms | 1.1 s, 2.0 s |
| 15 real machines, 45 hosts, LAN | 26 ms, 107 ms | 1.2 s, 2.9 s |
| 15 real machines, 120 hosts, 80 ms, 5% loss | 92 ms, 948 ms | 2.1 s, 9.1 s |

The three reopenings over 8 s were hosts whose machine was also partitioned; the slowest other took
3.8 s. No connected host closed its gate in any run. The machines were 4-core virtual machines on a
tunnelled network, whose speeds vary by up to a factor of two. P2 was not checked at 1,000 hosts here.

## Real power loss (15 real machines at once, restart without peers)

The cut cannot be timed to a millisecond, so every host saves continuously and a heartbeat every
millisecond dates the cut. The gap is from the observation of the last report to the last heartbeat.
The agent's event log is never synced, so its missing lines show that writes were dropped.

| Build | Offered bugs per second | Gap: minimum, median, maximum | Saved | Lost |
|---|---|---|---|---|
| Unmodified | 60 | 1.4, 20.5, 50.9 ms | 4,016 | 0 |
| Unmodified | 200 | under 0.1, 13.3, 44.8 ms | 7,153 | 0 |
| Unmodified, disk capped at 200 IOPS | 200 | 2.3, 16.2, 161.8 ms | 6,364 | 0 |
| Without fsync | 60 | 1.2, 11.0, 28.6 ms | 7,214 | 7,018; 137 variants reached the service |

## Faults of the check itself

- Evidence of hostile peers was read from `muted_hosts`, which stayed empty. It now reads
  `penalty_count`.
- A long run (seed 2) showed 29 replies from a paused host. The evidence rule showed that its agent was
  not stopped: it had resumed after 0.6 s and logged a SIGHUP, in the second when the shell that had
  started the run exited. That suggests the SIGHUP and SIGCONT of an orphaned process group, although
  no other agent logged one. Agents now get their own sessions. No rule or seed changed.
- In the 45-host run, 9 of 30 observed partitions got a length of zero: the heal time came from an order
  statistic that moves at the first returning heartbeat. The evidence rule rejected the run, whose
  seven promises held. The heal time is now that heartbeat's arrival.
- The 120-host run was recorded before the filter list moved, so its P5 rules did not run.
- Its repetition was void. A new fault kind called `nft` on the real machines, where it was absent,
  and five of the 15 workloads exited with their agents. The checker reported the missing hosts. On
  the others no promise was violated, and alerts from the cut-off side arrived within 0.62 s of the heal.
  `nft` now refuses to run outside the private namespace.

No fault mix on real machines passed as a whole until the [repetition](#repetition-after-the-last-fixes).

## Review of these corrections

A model that wrote none of the check read its changes since the first commit.

- Separate sessions and the `nft` restriction change no rule.
- The new heal time is later, so P4 requires silence for longer and covers more alerts. P2's 3 s
  count from the fault's end, which is recorded once contact has returned.
- `penalty_count` is evidence that hostile peers ran, not a promise. It does not show that any was
  muted. That change predates the first commit, so only its result was read.
- **One change was weaker.** When the filter list moved before the audit, P5's comparison changed from
  equality to inclusion, so a filter for a bug outside the proven set passed. That half is a rule
  again, on the final list. The other half now exempts bugs proven in the last 3 s, which is P2's bound.

## Repetition after the last fixes

A model that wrote neither the product nor the check ran it unchanged at commit 472c5af, once for each
row. The builds that must fail were not repeated.

| Run | Result | Proof to save: median, maximum | Heal to reopening: median, maximum |
|---|---|---|---|
| 15 real machines, 120 hosts, 80 ms, 5% loss, seed 2 | P1 to P7 and the evidence rules passed | 107 ms, 761 ms | 1.7 s, 12.1 s |
| Long form, real processes on an idle 8-core machine, seed 1 | P1 to P7 and the evidence rules passed | 38 ms, 565 ms | 0.85 s, 1.4 s |
| Power loss on 15 real machines | P3 and P6 passed: 5,000 saved, none lost; gaps under 0.1 to 39.3 ms | | |

No connected host closed its gate. The 12.1 s host restarted inside a partition; the next took 4.1 s.

**Reopening is not recovery.** Of 124,939 benign sessions that overlapped no fault in the 120-host run,
1,224 took over 3 s and the slowest 9.7 s. They were on hosts that had just returned, although gates
reopened within 2.2 s of a partition's end. All got their replies or fell under P6's crash exception,
and no promise bounds this delay. The probable cause, not confirmed, is the screening of held input:
this check sends triggers and benign requests from one address, so the guard cannot favour the latter.
The checker's `connected_session_latency` has a maximum of 22.3 s because it also counts sessions that
started during a fault and ended over 3 s after it.

## Repetition for version 0.2.0

A model that wrote none of the product ran the check on the programs of commit c1a08d3, once for each
row. No existing rule, seed or fleet workload changed. P1 to P7, the replica state rules and the evidence
rules passed in every row, and no connected host closed its gate. The one-machine runs shared a busy
32-core machine with each other and with the faulty builds.

| Run | Benign requests, variants | Proof to save: median, maximum | Heal to reopening: median, maximum |
|---|---|---|---|
| Short form, real processes on 2 cores | 4,524 and 400 | 22 ms, 162 ms | 0.74 s, 1.5 s |
| Long form, real processes, seed 1 | 116,768 and 4,701 | 17 ms, 177 ms | 0.85 s, 1.4 s |
| The same, seed 2 | 114,157 and 4,619 | 23 ms, 175 ms | 0.84 s, 1.5 s |
| The same, `--seed 3 --colluder-count 4` | 129,369 and 4,689 | 21 ms, 443 ms | 0.84 s, 1.4 s |
| 15 real machines, 120 hosts, 80 ms, 5% loss, seed 2 | 402,083 and 15,465 | 76 ms, 503 ms | 1.6 s, 14.6 s |

Every reopening over 4.1 s overlapped a second fault of that host. Without one, gates reopened within
2.4 s of a partition's end. Of 124,941 benign sessions that overlapped no fault, 731 took over 3 s. The
slowest took 7.7 s and started 0.2 s after a heal, so reopening is still not recovery.

Real power loss on 15 machines lost none of 4,435 saved filters, with gaps of 1.2 to 18.5 ms. The build
without fsync lost 5,261 of 5,454, and 131 variants reached its service.

| Removed (real processes, short form) | Violations |
|---|---|
| fsync | P3: 2 saved filters lost, 1 variant reached the service |
| Verification | P1: 10 forgeries accepted, 7 filters whose alert is harmless; also P6, P7 and replica state |
| Catch-up | P4: 5 variants reached the service, 393 early replies; also P2 and P5 |
| Lease | P4: 13 variants reached the service, 48 replies while cut off |
| Restoring a replica's global variables | Replica state: a true alert refuted, an exploit passed, a harmless session blocked |

### New mechanisms

- **Restored replicas** were not covered: the last build above passes all the P1 to P7 rules. The witness
  toy had no state, and it starts threads. It now has a flag and a sequential mode. On a separate host
  without faults or load, a forgery or a screened session sets the flag, and the next verdict must be
  that of a new process. This covers memory only; `tests/limits/residue_test.cpp` covers kernel state.
- **Colluding peers** are an option, so that existing seeds keep their workload. They agree through their
  machine's clock, so they ran only on one machine.
- **TLS resumption** has no counter in the status. A scratch build that logs it showed 30 resumed
  handshakes on the honest hosts of a short form, which passed.
- **Lease probes** fall under the existing P4 rules. No run saturates a link, so none can show the
  [collapse under congestion](../docs/overlay.md#boundaries-of-the-promises).

Two attempts failed. The first faulty restore only skipped the write and changed no verdict, because the
tracer reads unmodified pages from the checkpoint's copy; the build now drops that copy too. And the new
audit waited for exactly one filter after a forgery was accepted, so the build without verification
raised a timeout instead of listing violations. Its record already showed them. The wait was corrected,
and that build, the faulty restore and the short form were run again with the same verdicts.

### Review of changed tests

| Commit | Change | Finding |
|---|---|---|
| b697ac1 | The drill excuses a closure for 3 s from a flapping partition's last cut, not its first | More lenient, and correct. It covers only the hosts that were cut, and gives each cut the allowance that a single partition already had. P4 requires that closure if the cut continues, which the host cannot yet exclude. |
| 9de1900 | A new congestion test allowed 9 more closures, and its suite went from 5 seeds to 1 | 7ca62ef restored the assertion but not the seeds. With `TOCSIN_SEED_COUNT=5` all 30 cases pass. |
| bc08ea5 | A new limit test's memory cap rose from 1,024 to 1,200 MiB | Easier, with no replacement. |
| 96ef407, d7d3354 | A garbling peer is muted, not disconnected; inconclusive input ends at `hold_timeout` | Both follow intended changes of behaviour. |

## Repetition for version 0.3.0

A model that wrote none of the product repeated the check after the redesign of the lease. The one-machine
runs shared 32 cores with each other and with other work, at load averages of 140 to 460.

Only fleets of over 33 hosts share a quorum time, and the long form has 30. The new `large` form has 48,
of which 14 are hostile, and every sixth round it cuts off 16 honest hosts of any sites. The other forms
keep their workloads.

### Two violations of P4

Both were found with real processes at commit aaaca29.

| Run | Observation | Cause | Fix |
|---|---|---|---|
| Short form | A restarted host opened its gate 0.66 s before the end of its own 9.3 s check of a true alert. It sent 2 early replies, and a held variant crashed its service. | From reading the code: peers without the alert (patched, hostile or just restarted) formed a quorum, and the 700 ms for the other peers then ran out. | b9a0472 |
| `large --seed 5 --round-count 6` | A host that was cut off with a forger and a liar of another site served for the whole cut. It sent 22 late replies, and a variant reached its service. Version 0.2.0 passes this run. | The liar supplied both the contact with another site and the quorum time. | aecbc96 |

At aecbc96 the short form passed, and so did nine rounds of `large` with seeds 1, 2, 5 and 7. Seeds 5 and 7
cut a host off with a liar. The first violation needs a slow check, which no form injects, so these passes
say little about its fix.

The failed short form also missed P2 four times, by taking up to 14 s. The three hosts had just restarted,
and their services took up to 12 s to start on the overloaded machine. The manual excludes a starved CPU
from P2. Nothing was changed for this.

**The checker missed that variant**, and failed the run only for the early replies. The variant had waited
at the gate since before the host's second fault and was answered after it, so it belonged to neither fault.
The rule now covers every variant that ends after a heal. It finds this one in the same record.

### Builds that must fail (real processes, from aaaca29)

| Removed | Form | Violations |
|---|---|---|
| fsync | Short | P3: 2 saved filters lost, 1 variant reached the service |
| Verification | Short | P1: 10 forgeries accepted, 7 filters whose alert is harmless; also P7 and replica state |
| Catch-up | Short | P4: 4 variants reached the service, 204 early replies; also P2 and P5 |
| Lease | Short | P4: 2 variants reached the service, 30 replies while cut off |
| Quorum time | Large, six rounds | P4: 7 variants reached the service, 564 replies while cut off |

### Results at commit 9e3575f

Each row was run once. P1 to P7, the replica state rules and the evidence rules passed in all of them, and
no connected host closed its gate.

| Run | Benign requests, variants | Proof to save: median, maximum | Heal to reopening: median, maximum |
|---|---|---|---|
| Short form, real processes | 4,525 and 403 | 12 ms, 27 ms | 0.49 s, 1.1 s |
| Long form, real processes, seed 1 | 116,738 and 4,697 | 17 ms, 255 ms | 0.84 s, 2.7 s |
| The same, seed 2 | 114,183 and 4,637 | 13 ms, 414 ms | 0.88 s, 4.4 s |
| The same, `--seed 3 --colluder-count 4` | 129,486 and 4,793 | 11 ms, 1,080 ms | 0.88 s, 2.0 s |
| Large form, real processes, seed 1 | 115,890 and 8,057 | 28 ms, 1,812 ms | 0.97 s, 4.2 s |
| The same, seed 5 | 116,501 and 8,025 | 31 ms, 379 ms | 0.84 s, 2.8 s |

`scripts/fuzz 30` ran 4,943,421 inputs on the 26 targets without a failure. The 33 tests of `tests/limits`
and the 16 of `tests/system/test_limits.py` passed.

### Results at commit 20a6046

This commit only renews the lease earlier on a host that runs late. **Two runs failed** and were not repeated.

| Run | Result | Benign requests, variants | Proof to save: median, maximum | Heal to reopening: median, maximum |
|---|---|---|---|---|
| Short form, real processes | Passed | 4,558 and 417 | 14 ms, 214 ms | 0.73 s, 1.2 s |
| Long form, real processes, seed 1 | **Failed P2** | 116,723 and 4,737 | 20 ms, 4,054 ms | 0.85 s, 5.4 s |
| The same, seed 2 | Passed | 114,247 and 4,674 | 20 ms, 930 ms | 0.89 s, 6.3 s |
| The same, `--seed 3 --colluder-count 4` | Passed | 129,406 and 4,708 | 26 ms, 1,009 ms | 0.83 s, 7.0 s |
| Large form, real processes, seed 1 | Passed | 115,849 and 8,010 | 27 ms, 2,259 ms | 0.96 s, 6.5 s |
| The same, seed 5 | Passed | 116,378 and 7,858 | 30 ms, 2,139 ms | 0.92 s, 5.1 s |
| 15 real machines, 120 hosts (36 hostile), seed 2 | **Failed P6**, and P2 as recorded | 1,670,487 and 19,692 | 101 ms, 5,416 ms as recorded | 1.6 s, 8.4 s |

Real power loss on the 15 machines lost none of 7,079 saved filters, with gaps of 0.1 to 23.8 ms.
`scripts/fuzz 30` ran 2,444,200 inputs without a failure.

All traffic between the real machines had an 80 ms round trip and 5% loss. Four partitions of 8 s cut off
8 and 24 hosts of one site with a liar, and 40 and 32 hosts of several sites without one. There were also
30 restarts and pauses, and 219 clock steps. The machines were 4-core virtual machines on a tunnelled
network, whose speeds vary by up to a factor of two.

**P6 on real machines.** Of 617,200 benign sessions, 47 reached the client's timeout of 50 s, before the
guard's `hold_timeout`. Each had received correct replies to its first requests. They were on the busiest
hosts of two machines: 16 on one that had just returned from a partition, and 31 on one where the delays
began 24 s after its last fault. The probable cause is a screening backlog. On the second host, one service
screened 30% of its frames, and every client shares the attacker's address. Other machines took up to 26 s for
sessions that started in a partition. The run had the long form's 300 sessions per second on each machine,
and so four times the requests of the run for version 0.2.0, which was not tried at this load. In six rounds
of `large --seed 5`, that version made 15,950 screenings and aaaca29 made 15,921. This is not fixed.

**P2 in the long form.** Two hosts took 3.4 and 4.1 s for an alert that was proved under a second after their
restart with an empty disk. They were still catching up, with single checks of up to 4 s, and their gates
were closed. The load average was 230 to 320, and included five other forms and the fuzzers. This is not fixed.

### Further faults of the check

- **P2 on real machines.** The observer of partitions waited for the probes of one partition before it
  watched for the next. Probes that timed out made one machine miss its second partition, so an alert of the
  cut-off side counted from before the heal: 52 late saves and 6 closures of connected hosts. The log of
  injected faults has that partition. With its entry copied from another machine of that side, the record
  passes all but P6, proof to save takes 851 ms at most, and no connected host closes. Probes now run in the
  background. A unit test covers that; it has not run on real machines.
- The first run on real machines was void. Each had 16,384 ephemeral ports, which connections in `TIME_WAIT`
  exhausted after 40 to 52 s. 64,727 sessions failed with a socket error, and 713 timed out once other
  machines had finished. The incomplete record violates none of P1 to P4 and P7. The run above used the same
  seed and workload with `net.ipv4.tcp_max_tw_buckets=1024`.

### Not covered

No form cuts off whole sites together with a liar of another site. Such a side is
[known to serve for over 3 s](../docs/overlay.md#boundaries-of-the-promises), which the checker would reject.
All services in the check use TCP with length-prefixed framing, and none changes its build.

## Repetition for version 0.4.0

A model that wrote none of the product's earlier code extended the check to P8 and P9. The unchanged short and
long forms passed at 1b4439d. The old forms keep their seeds, faults and benign load, and now also poll status.

| Addition | Method |
|---|---|
| UDP | A partition's evidence is dropped UDP packets in each cut direction. The record's version is 2. |
| Realistic services | The `services` forms add a JSON API, a login, TLS, gzip, a ticket and zlib frames, with a stream of variants from 100 addresses, the benign clients' among them. The service's status text is read after each variant. |
| Congestion | Each site's downlink has 2 Mbit/s, a 200 ms queue, 15% loss and 1.25 times its rate in cross traffic. The kernel had no `netem`, so there is no propagation delay. These forms also have one-way cuts. |
| P7 for screening | A variant reaches its bug only with access to a resource, so the guard forwards it only if the replica lacks that access. |
| P9 | Status is compared with cuts, replies and stopped variants. It must warn when input that replicas cannot reproduce ends the service. |

### Runs (real processes, each once, on one 32-core machine shared with other work)

| Commit | Form | Load average | Result | Proof to save: median, maximum |
|---|---|---|---|---|
| 1b4439d | Unchanged `short`; `long` | 56 to 59 | Passed | 18, 36 ms; 33, 312 ms |
| 1b4439d | `short`; `services` | 50 to 65 | **P9** | 17, 72 ms; 212, 481 ms |
| 1b4439d | `services-long` | 54 to 63 | **P2, P8, P9** | 216, 3,901 ms |
| 65a2fb3 | Its first two rounds | 40 to 46 | **P2, P9** | 210, 4,244 ms |
| 65a2fb3 | `large --seed 5` | 40 to 51 | **P2, P9**, and a closure (below) | 40, 3,561 ms |
| ed9b020 with 4110a1d | `short`; `services`, on 2 cores each | 63 to 72 | Fault of the check (below); passed | 25, 91 ms; 198, 500 ms |
| ad4a6b5 with 4110a1d | The same | 56 to 123 | Passed | 39, 134 ms; 221, 611 ms |
| ad4a6b5 with 4110a1d | `services-long --seed 2` | 84 to 89 | **P8** | 220, 1,352 ms |
| 832dcd3 | `services-long` | 51 to 68 | Passed | 218, 1,321 ms |
| 832dcd3 | `large --seed 5` | 46 to 72 | Passed | 33, 184 ms |
| b62cd80 | `services-long --seed 2` | 73 to 91 | Passed | 224, 1,684 ms |
| b62cd80 | `services`, five rounds at 50% loss | 73 to 101 | Passed | 203, 814 ms |
| 20f5fb8 | `short`; `services` | 57 to 72 | Passed | 12, 95 ms; 177, 421 ms |
| b939037 | `long` | 58 to 107 | **P2, not fixed** | 28, 3,382 ms |

### Violations that were fixed

| Promise | Observation | Cause | Fix |
|---|---|---|---|
| P9 | A service with a filter crashed three times without a warning. | The detector joined the session to its address's earlier trigger, which seemed to explain the crash. | 4110a1d, by the checker's author |
| P2 | A host linked only to patched and hostile hosts got alerts after 3.1 to 4.2 s. Version 0.3.0 passed that seed of `large`. | From reading the code: forgeries reduced the copies that a relay sends to other sites. | ad4a6b5, 832dcd3 |
| P8 | A variant passed screening and cost a restart. With random segmentation 6 of 11,091 copies did, and none of 8,774 after the fix. Ordinary variants did not reproduce it (0 of 11,389). | A polling thread read the input between the idle scan and the check of its socket. | 92afef3 |
| P8 | Five variants passed screening while the machine was at its task limit. With the replica's thread creation made to fail, 8 of 8 passed, and none after the fix. | The replica closed the connection unread, which counted as clean. | 7bcff78 |

### Open findings

- **P2.** In the last long form one of 406 saves took 3.38 s, and four variants crashed that service meanwhile.
  The alert arrived at once, but its check took 3,396 ms. The next slowest of 3,559 verified checks in six runs
  took 559 ms. It was that service's first alert, 2 s into the run. The record shows a ready worker, and the check began
  about when that worker was due to create its spare sandbox, which no job could interrupt. Since 6c0b509 one can. That this
  was the cause is not confirmed: 192 workers on 20 cores did not reproduce it, and on 2 cores, where checks took 3.6 s, the CPU was starved.
- **P8.** At b62cd80 and a load average of 85, `tocsin drill --toy portal --hostile 0.3 --wan-mbit 2 --wan-rtt 280ms
  --wan-loss 0.15 --scan-load 1.25` had one closure of a connected host. It also counted a 401 reply of the crashed
  origin as blocked, probably for a login that the restart had lost. Its files were not kept, and two
  repetitions for diagnosis passed.
- A host that reaches only a few peers closes after about 2.8 s, although a relay brings it alerts. The P8 rules
  count it as faulty.
- Restarted hosts took up to 8.7 s to reopen at 1b4439d, with checks of under 50 ms. The maximum from 832dcd3 on was 3.1 s.
- A replica of `setpriv --reuid --regid` does not start, because the emulation of credentials ignores retained
  capabilities. Status says so, and `skip_wrappers` avoids it.

### Faults of the check

- A killed agent's guard accepted one more connection, so the filters were listed before the new agent had
  started, and two seemed lost. The restart now waits until the old ports refuse connections. No rule changed.
- The new closure rule first had no precondition, and failed once while 18 of 48 hosts were honest and reachable.
  It now applies from half of the fleet; the lease's requirement applies from 70%.

Both were [reviewed later](#second-reading-of-easier-tests).

### Not covered

Every service ran as root. One manual run repeated both P7 audits on a service that drops root, with
`skip_wrappers`. Six resources were inaccessible. The case of the live port says nothing there, because the
replica listens on the same port number in its own namespace. P1's unguarded replay skips the realistic services.
No service uses UDP or changes its build. Real machines and the builds that must fail were not repeated.

## Final repetition for version 0.4.0

A model that had written neither the product nor the check ran it with new seeds. The one-machine runs used real
processes on 20 cores shared with other work, at load averages of 60 to 260.

| Commit | Form, seed | Result | Proof to save: median, maximum |
|---|---|---|---|
| 56897f5 | `long` 11 | Passed | 39, 290 ms |
| 56897f5 | `large` 12 | **P4** (a late service) | 49, 1,035 ms |
| 56897f5 | `services-long` 13 | **P2** (a single relay) | 211, 3,773 ms |
| a679e6f | `services-long` 13 | **P2** again | 204, 3,617 ms |
| a679e6f | `services-long` 14; 17 | Passed | 226, 1,069 ms; 206, 1,850 ms |
| a679e6f | `long` 16 with 4 colluders; `services` 15 with 100 variants/s per service | Passed | 46, 455 ms; 206, 772 ms |
| e9f57d3 | `services-long` 13 | Passed | 216, 871 ms |
| 8d93e4c | `large` 12; `long` 21; `services-long` 22 | Passed | 38, 816 ms; 31, 780 ms; 222, 804 ms |
| c5f8940 | `large` 31; `long` 33; `services-long` 32 | Passed | 34, 297 ms; 32, 452 ms; 222, 1,132 ms |

At 8d93e4c a replica's restore did not undo system calls (fixed by c5f8940). The check missed that, because its
replica state rules cover only memory.

### P2 over a single relay

A host could reach one honest peer, a relay of another site, behind a saturated 2 Mbit/s link. Three alerts came at
once, and one arrived only after the cut had ended. Real runs repeat the first two rounds of seed 13.

| Option | Late of 300 simulations at 35%, 50% loss | Late real runs |
|---|---|---|
| Unchanged | 11, 63 | 1 of 1 |
| New download credit with each offer | 11, 50 | |
| Copies instead of offers | 2, 10 | |
| A rare relay sends its whole site's copies (cd88527) | 1, 7 | 2 of 2 |
| Also every 100 ms, and four remembered alerts for each partner | | 4 of 12 |
| Those repetitions one datagram at a time (e9f57d3) | | 0 of 9; at most 1.4 s |

The wrong guess was independent loss, which is what the simulation had. A packet capture showed that no copy of the
largest alert left the queue in 3 s, while the smaller ones did. The relay sent all three to all partners at one instant
and in a fixed order, and a full byte-limited queue admits only the start of a burst. Ordinary rounds are still bursts,
and sites with several relays or fleets of over 128 hosts do not repeat.

### P4 and a service that starts late

A host restarted with an old disk, and two of its eight services took 1.3 s to start. It opened for the other six,
answered three sessions, and closed for 0.9 s when the two reported their builds. No client of those two was served early.

**The rule was changed, not the system** (a679e6f). Without a build the host cannot check an alert (P1), and waiting would
let one broken service stop the others (P8). A reply may now precede the alerts of another service that started after both
the opening and the session. A system test sends triggers to such a late service. No second reader has reviewed this
change. A lease for each service would avoid the second closure, and was not built.

### Real machines

Six 4-core virtual machines on a tunnelled network, whose speeds vary by up to a factor of two, ran 48 hosts with seed 23,
an 80 ms round trip and 5% loss. Four partitions of 8 s cut off one or two machines.

| Commit | Sessions/s on each machine | Result | Proof to save: median, maximum |
|---|---|---|---|
| 8d93e4c | 300 | **P6, P8:** 36,756 of 248,151 benign sessions failed. **P2:** 6 of 577 saves were late. | 249, 3,997 ms |
| 8d93e4c, witness toy with call frame information | 300 | No timeout. **P8:** variants cost restarts on 7 hosts. | 58, 1,712 ms |
| c5f8940 | 60 | Passed | 73, 1,140 ms |

**Neither failure is fixed.** The last row shows a load that holds, and does not replace the first.

- The witness toy's functions have no call frame information, so its bugs get no execution filter. Since 806314a the
  verifier then runs all input. Only witness sessions timed out, at load averages of up to 85. One machine started its
  audit after the others had stopped, so its gates closed and its P5 audit is missing.
- The second row is a scratch build that tests this explanation. Its hosts took the backlog after a partition for an overload
  and skipped screening. Execution filters stopped the variants 1 to 5.5 s after the opening, which also interrupted benign
  sessions. The checker counts these variants under P3 and P4 too, because they reached the service. Suspending skipping
  for some seconds after a catch-up that added a filter was not tried. A replica state rule also failed with this toy,
  probably because it expects a new process where the shared replica rightly has the live service's state.

| Real power loss, restart without peers | Gap after the last save | Saved | Lost |
|---|---|---|---|
| 8d93e4c | 3.2 to 13.0 ms | 5,452 | 0 |
| c5f8940 | 4.4 to 17.7 ms | 4,253 | 0 |
| e9f57d3 without fsync | 2.7 to 12.8 ms | 4,650 | 4,553; 37 variants reached the service |

### Builds that must fail (real processes, short form, from e9f57d3)

| Removed | Violations |
|---|---|
| fsync | P3: 2 saved filters lost, 1 variant reached the service |
| Verification | P1: 10 forgeries accepted, 7 filters whose alert is harmless; also P2 to P9 |
| Catch-up: every witness counts as caught up with | P4: 2 variants reached the service, 13 early replies |
| Lease | P4: 17 variants reached the service, 51 replies while cut off; also P9 |

### Second reading of easier tests

| Change | Finding |
|---|---|
| Limits of 60 and 200 s for large alerts | Too lenient: 50 seeds took at most 20 and 97 s. Now 25 and 120 s. |
| `outbound-partition` expects the alert, not a closure | Justified, but it no longer required triggers during the cut. It does again, and requires every save before the heal. |
| The closure rule applies from half of the fleet | Justified: a smaller side cannot tell that it is the main part. Benign sessions are still checked there. The manual now states it. |
| The wait for old ports | Justified: it applies only to power loss, which no process survives. |
| 64 connections in Wine drills | It changes no assertion, but drills say nothing about more connections on Windows. Not rerun. |
| 4110a1d | Correct, but it had no unit test. The new one fails without it. |
| Tests changed since 88ed689 | The case of `message_bytes` had gone with a message type, and is restored. Other removed assertions follow replaced mechanisms. One is weaker by design: clean clients skip in a severe overload after a live hit. No expected failure remains. |

No form requires shedding, or detects a resent request that runs twice.

## Repetition for version 0.6.0

A model that wrote none of the product ran the check on both data paths, with real processes on four or seven cores of a 32-core machine that other work shared.
It added P10, the rule that no vulnerable host is shown as patched, and the form `upgrade`. The audits of replica state and screening had always used the proxy; they now follow the form's path.

| Commit | Form, path, seed | Load average | Result |
|---|---|---|---|
| f893a02c | `short` proxy 4102; `services` proxy 4104 | 21 to 43 | Passed |
| f893a02c | `short` kernel 4101; `services` kernel 4103 | 21 to 69 | Failed P2, P7 and P9: the check's first fault below |
| f893a02c | `short` kernel 4105; 4108 | 41 to 110 | No verdict: a mistake in the new audit; a build without the fixtures |
| f893a02c | `upgrade` 4106; `services` kernel 4107 | 63 to 95 | Passed |
| f893a02c | `long` proxy 4109 | 82 to 190 | 6 of 368 saves late, all on hosts that had just restarted; 6 timeouts on a host whose audit kept it cut off for 39 s; one late clone |
| f893a02c | `long` kernel 4110 | 162 to 233 | 28 of 378 saves late; 366 of 41,176 sessions failed, 324 of them on two hosts that stayed cut off for over a minute; one clone never opened. Services took up to 29 s to start. |
| f893a02c | Reduced `long` kernel 4111; proxy 4112 | 146 to 442 | Aborted; failed P2, P6 and P8. Stalls of 68 and 50 s, see below. |
| b6b38ded | `short` and `services` proxy, seed 1, ten times each | 114 to 253 | Passed. Four at a time had exceeded the tester's limit of 5,000 tasks, and 16 of those 20 runs failed. |
| b6b38ded | `short` kernel 4113; `services` kernel 4114 | 127 to 246 | A false `gate_closed`; passed |
| c57b97b9 | `short` 4119 and 4115; `services` 4116 and 4120; `upgrade` 4118 | 68 to 118 | Passed |
| c57b97b9 | `upgrade` 4117 | 68 to 104 | Every promise held, but the evidence of hostile peers was missing |
| eec88df8 | Reduced `long` kernel 4121; proxy 4122 | 82 to 97 | Passed |
| eec88df8 | `short` kernel 4113 and `upgrade` 4117, each once after its fix | 74 to 96 | Passed |
| 9641a0bc | `short` kernel 5211, `services` kernel 5212 and `upgrade` 5213, side by side | 7 to 27 | Passed |
| 9641a0bc | `long` kernel 5202, alone on 32 cores | 52 | Passed |
| 9641a0bc | `long` proxy 5201, likewise | 49 | 1 of 401 saves took 3.7 s. That host's agent started 1.3 s before the first proof, its service 2.3 s after it, and the check took 1.4 s. Not fixed. |

The reduced form has `--host-count 20 --hostile-count 6 --faults-per-round 2 --sessions-per-second 100`. The runs of 9641a0bc were made by an author of the product, with the same checker.

Faults of the product:

- After a restart the agent logged `gate_closed` when a further service finished starting, although the others kept serving. That was every one of 14 closures of connected hosts. Fixed by 4dee2984; the rule is unchanged.
- The regression scripts showed that the first alert could name another bug than the exploit had used (1d10a590), and that status did not warn while a crash was analysed for over 100 s (b6b38ded).
- During the second stall about 200 tasks of all users waited for the kernel's mount lock, most of the writers being screeners of low priority. The first blocked the removal of a directory.
  The holder was not identified. We guess that waiters of low priority on saturated cores form a convoy.

Faults of the check:

- A replica of an attached service has the live port's number in its own namespace. The audit of P7 connected to itself and reported an escape, while the live namespace counted no connection. It now uses another attached service's port.
- An attached command listens until it has stopped, so a client of a killed agent gets a reset instead of a refusal. Both are now excused until the agent starts.
- On saturated cores a host's next fault can overtake its audit after a power loss. The failed listing looked like three lost filters, which the next listing had. It is now a violation of its own rule.
- An upgrade resets the counter of penalties, so it is now also read before each upgrade.

Not covered: a killed loader, guard or observer, systemd units, UDP under faults, and an upgrade to the kernel path. System tests have cases of those, without this load.
