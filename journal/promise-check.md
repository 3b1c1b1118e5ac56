# The independent promise check

The drill was written with the product and judges itself. This check was written by someone who wrote
none of `src/`, from the promises, and shares no verdict code with the drill. It found no violation of
P1 to P7. Every failure on an unmodified build was a fault of the check; they are listed below.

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
