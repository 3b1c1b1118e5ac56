# What a flood from the clients' addresses costs

## Problem

[Such floods](bug-floods-time-clients-out.md) time benign sessions out, and earlier attempts failed for lack of capacity. This one profiled `labels` (an injection) and `portal` (TLS, logins, 64 threads) behind the proxy.

All figures are from real processes, with 100 benign sessions/s for 5 s. The host had four cores, which other builds and tests often took half of, so counts say more than times. Each is one run unless several are listed.

## Changes

| Finding | Change | Gain by itself |
|---|---|---|
| A variant that names the service's own program, as in `basename X; basename Y`, had no native candidate, because the search dropped repeated names. So it was traced. | A repeated name is a candidate, and screening challenges injected names first. | Traced runs: 317 in 348 jobs before, 48 in 520 and 119 in 1,348 after |
| The child of `posix_spawn` resets each signal, and the checkpoint's seccomp filter stopped it every time. | The filter passes `rt_sigaction` for signals without a handler, except SIGCHLD and those that it restores. A restore fails if the handled or ignored signals have changed. | Stops for `rt_sigaction` in each spawn: 123 before, 8 after |
| At the end of each helper, the supervisor interrupted every thread of the service. Waiting variants are threads, so a backlog made itself longer. | It does not if the helper's creator is blocked in a call that the kernel resumes, and can take the SIGCHLD. | Context switches of an idle thread for 20 helpers: 57 before, under 20 after. A creator that is running or that blocks SIGCHLD, as `system` does, still costs every thread. |
| Each scan for an idle replica read the threads of all waiting connections before the running one. | Recently active tasks are read first. In a backlog, the shared replica closes a short session that has hit. | Not measured alone |

Together with [two](bug-injection-flood-skips-screening.md) [fixes](bug-unanswered-login-lets-variant-pass.md):

| Flood | Before | After |
|---|---|---|
| `labels`, 500/s: variants blocked | 29, 342 | 1,341, 514 |
| `labels`, 500/s: sessions that timed out | 402, 352 | 373, 375, 291 |
| `portal`, 250/s: sessions that timed out | 466, and a restart | 0, 15 and 417, and no restart |

The cost: each restore reads the process's status twice. The flags and mask of a signal without a handler are no longer restored; they have no effect.

On loaded cores, `flood-sheds-benign-input-untried` held once and failed once (76 of 600), and `flood-saturates-shared-replica` failed twice (159 and 158).
`flood-skips-screening-of-new-variant` failed twice, each time with a restart after thousands of frames had skipped. Probably the harmless first requests of known addresses spend the budget before a hit shows.

## A window for connections

An overloaded `portal` collapses: more sessions are open than the replica has threads, so they evict one another and repeat their handshakes.
The admission queue applies only while other addresses need the capacity. Three versions applied it to these floods too.

| It starts after | The window of 32 counts | `portal`: sessions that timed out, with; without |
|---|---|---|
| 20 blocks a second | All jobs, and half of the young connections | At 250/s: 0, 91; 278, 309 |
| The same | All jobs, and the connections of the last 10 ms | At 250/s: 176, and 184 with a window of 20. Masked variants at 1,000/s: 252 of 600; 386 |
| 40 hits a second | Only jobs without a hit, and those connections | At 250/s: 0; 0, 465. At 400/s: 459, 271; 456, 479 |

None was kept. By reading, the first two put benign connections behind proofs, which they now pass; a service with slow proofs and no limit on workers would lose by that.
The third starts too late, because the collapse lowers the rate of hits, and raised the p99 of Redis from 30 to 130 ms in one pair of runs. The kernel path was not measured.
Next: start it by the number of jobs without a hit, and measure on idle cores.

## What stands in the way

The patched `labels` kept 2.5 to 2.8 of the four cores busy at 500/s without an agent, with its clients and some other load. Each of its harmless requests runs a shell and a program,
for which the supervisor makes about 400 system calls, and a proof takes three native runs.

## Shedding

No flood above shed any input. The proxy still resets the oldest of an attacker's queued connections beyond a quarter of `max_connection_count`, 16,384 by default.

| Not built | Reason |
|---|---|
| Start that connection instead | Its variant would hold a worker, and the clients of other addresses would time out. |
| Stop accepting | The same, for every service. |
| Drop those addresses' SYNs with a socket filter, as the kernel path does | It would work on Linux, for as many addresses as a classic BPF program holds. |

## Wrong guesses

- **The shared replica is the bottleneck.** For `labels` the verifier had 43% of the samples, the supervisor 18% and the screeners 15%.
- **A live hit in a flood means that input has skipped.** None had in `portal`.

**Tests.** `tests/system/test_screening_cost.py`, `discards_the_replica_after_an_irreversible_effect`. Expected failure: `test_queued_connections_of_an_attacking_address_are_not_reset`.
