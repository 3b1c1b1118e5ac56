# Native screening

## Problem

Version 0.3.0 traced every frame that its learner did not know to be safe. The learner did not converge
on ordinary APIs, an attacker could train it, and every frame replayed its whole session. It was deleted
in 169a567, and long-lived replicas replaced it in 2dd0c50.

All figures are from real processes and `python3 -m benchmarks.protected_load`, with agent and service on
4 cores. "Idle machine" is one 32-core AMD EPYC that ran four toys at once, 3 s a phase. "Nodes" are
8-core virtual machines, 2 s a phase, one run; their peaks varied up to twofold between runs.

## Against 0.3.0

Idle machine, 0ff7a88 and 28396c8 alternately, three runs each.

| Toy | Peak after the alert, requests/s: 0.3.0 | Now | Share of the earlier peak | p99 at a quarter of the peak, ms: before; after |
|---|---|---|---|---|
| freight | 5,669; 4,977; 31,995 | 21,459; 17,563; 22,835 | 0.52 to 0.68 | 0.5 to 0.6; 1.2 to 3.0 |
| tracking | 22,010; 21,525; 21,719 | 11,593; 9,517; 11,836 | 0.52 to 0.53 | 0.6 to 0.8; 2.8 to 4.4 |
| bookings | not captured | 8,267; 6,270; 9,876 | 0.37 to 0.56 | 1.3 to 1.5; 1,311 to 2,414 |
| redis | 73; 61; 85 | 20,653 (one run, 5b125d5) | 0.55 | 0.6; 3.4 |

Where the learner converged (tracking) it was twice as fast. On Redis, 0.3.0 failed 28 to 36% of the
sessions at a quarter of the peak. The three Redis runs of 28396c8 are void: the crash gave no alert.
Later changes brought bookings' p99 to between 21 and 424 ms on nodes.

## A replica for each input, or a shared one

Sending every input to the confirmation stage, with four screeners, gives each a fresh replica. On nodes
freight then served 331 requests/s and tracking 597, which is 1 to 2% of their peaks. Their short sessions
have three or four requests, so a replica for each connection could gain at most that factor; it was built
[later](replica-run-cost.md). The shared replica keeps about half.

## When to skip

| Rule | Result |
|---|---|
| Clean addresses always skip | The peak is unchanged within noise (ratios 1.21 and 1.44 on nodes), but such an address's first variant restarts the service. Kept as `skip_screening = "clean-clients"`. |
| Unknown addresses skip after 500 ms of backlog | A flood makes that backlog itself. docks, seals and the JVM toy were restarted. Removed. |
| Clean addresses skip in overload, except for the first second of an attack | Same-address floods restarted 12 of the 25 toys that had a filter. |
| Nobody skips within 10 s of an exploit (2b90de0) | 1 of 27; tracking and bookings too in a later run. The default. |

## Finding the replica idle

A reply is not the end of the work, so each round waits until every task is blocked. Four faults:

- `/proc/PID/syscall` costs half as much as `stat`, but shows a task that is being woken as blocked. Runs
  could end before they began. The state now comes from `stat`, or from `wchan` for futex waits.
- 64 threads that poll every 10 ms leave no instant at which all are blocked. Rounds took about 100 ms. Large
  pools are now scanned in a bounded number of passes. The scan is still over half of the screener's CPU time there.
- Awaiting those threads' 1 ms sleeps was part of a peak ratio of 0.10. With background sleeps ignored it was 0.50.
- Then such a thread could read the input just after the scan: 6 live hits in 11,091 variants, and 0 in 8,774
  after 92afef3.

I first attributed the JSON API's collapse to its library's listen backlog of 5. The toy raises that backlog.

## Attribution

Counting hits to release the rest of a round early let variants through, so every short session of a failed
round runs in isolation. That doubles the work when every round fails, which lengthens the rounds. Rounds
therefore shrink while hits are frequent, and probable exploits run in isolation first once that is not enough.

## Beside 1,000 variants/s

Nodes, 2b90de0. Failed sessions of 200 benign ones, with variants from other and from the same addresses.
No variant gained control in this run.

| Result | Toys |
|---|---|
| 0, 0 | freight (three entries), telemetry, positions, drivers, meters, reefers, lockers (one restart) |
| 0, 2 to 10 | docks, redis, tracking (two builds), bookings |
| 0, 16 to 83 | bookings-hardened, sorter, scans, customs, weighbridge, gatehouse |
| 16 to 22, 30 to 173 | pallets (restarts), labels |
| Over 130 each | spooler, archives, seals, portal, invoices (restarts) |

The last row forks or makes a TLS handshake for each session. Those services peak at 500 to 3,000 requests/s,
so the flood alone is about their whole capacity. Same-address counts varied widely between runs (docks: 2 to 73).

10,000 variants at 200/s beside 100,000 benign requests at 600 sessions/s (nodes, shortly before 2b90de0) gave no
failure and no restart on freight (three entries), tracking (two builds), telemetry, customs, redis, positions,
weighbridge, drivers and sorter. docks, meters, lockers and pallets were restarted. scans, bookings, gatehouse
and labels lost benign sessions, and the other toys did not finish at that rate.

## Variants that passed

Real processes on a machine with a load average of 60 to 500.

- **Unread input.** A replica without a free thread closed the connection, and the run counted as clean. A reset
  without a reply to a connection's first input is now repeated, and is unscreened after three runs.
- **Text tokens in binary replies.** lockers ends its replies with NUL. Any four characters of a UUID then matched
  as a partial value, such as `feed` in `<feedback`. Two UUIDs that started with digits were also paired as numbers,
  so an earlier run's token could win. Of 30,000 translations in a unit test, 28,455 were wrong, 2 after the first
  fix, and none after the second.
- **Displaced logins.** lockers was then still restarted by 1 of 3,000 variants (docks: 0 of 3,000). Four-byte keys
  of its last segment, such as `="12`, matched three other sessions, so the fresh replica never got the login.
  Sources of words now go first. Then 0 of 3,000 passed, and 0 of 4,500 repetitions of that variant.
- **Heap state.** In the meters drill, the shared replica found no hit before the live service did. glibc leaves
  16 surplus bytes in a chunk that it cannot split, which fits: every pallets variant that passed overflowed by
  less. I did not read the chunk's size. A fresh replica now repeats a bounded share of the input
  from addresses without a clean history. The drill had failed 7 of 8 runs, and then passed 4 of 4.

[flood-scheduling.md](flood-scheduling.md) replaced the ordering, shedding and skipping described here.

## Open at that time

- invoices had no execution filter for its bug and cannot be traced behind TLS. Variants gained control in
  three runs before 2b90de0.
- Across a second bug, bookings timed out 1,311 of 4,740 sessions (one run).
- Across its first alert, Redis reset about 540 connections, probably the listen queue of the crashed process.

## Failed fixes up to 0.5.0

| Attempt | Result |
|---|---|
| A hit is a proof, also after a gap or at a simulated end of the stream | Bodies of long sessions, and requests in two segments, were blocked. |
| Hold a partial request for one batch, or 100 ms if a part has a reply | A variant passed in over 256 segments, or behind an answered request. With that fixed, two of six passed behind an answered body without a line end. |
| Run a session's archive only after its head and tail have failed | Of six variants behind an upload of 1 MB, three restarted the service and none was blocked. |
| Read only connections with pending input | After 6 MB, a subscriber's buffer blocked a thread that held the service's mutex. That looked idle, and variants passed. |
| Read idle connections without a limit (c2bb8be4) | An endless stream delayed another session by 5 s, and its variant passed. |
| Stop after 16 MiB without a pause (4c5a5af8) | No pause reset the count, so the limit applied to the total. |
| A shared replica that is silent for 1 s has stalled | It was awaiting sleeps. With 30 new subscribers, an unrelated request timed out at 10 s. |
| Repeat the request that opens a UDP reply port in the shared replica | A second upload of one name opens none, so four of four variants passed. |
