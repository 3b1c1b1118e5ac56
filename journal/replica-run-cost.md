# The cost and completeness of a screening run

## Problem

With every frame screened, the JVM toy kept 4% of its peak, bookings had a p99 of 1.5 s, and a TLS or forking
session cost more in the screener than in the service. Some variants passed and cost a restart.

All figures are from real processes: the phases of `benchmarks.protected_load` with `skip_screening = "never"`,
1.5 s each, agent and service on 4 cores of a shared machine with a load average of 6 to 80. CPU times are from
`/proc/PID/stat`. Unless stated, each is one run, and peaks varied by a third between runs.

## The floor

A screened request runs twice, and the screener makes the same socket calls as the guard. So the floor for replica
and screener is the CPU time of service and guard before the alert, and half of the peak.

| Toy, CPU µs per request at the peak | Floor | 88ed689 | Now | Peak before the alert; at 88ed689; now |
|---|---|---|---|---|
| bookings | 135 | 163 | 136 to 183 | 16,533; 7,377; 7,566 to 10,156 |
| barcodes-jvm | 169 | 1,390 | 133 to 249 | 20,368; 781; 3,843 to 8,323 |
| spooler (the replica runs no shell) | under 1,100 | 1,047 | 493 to 620 | 2,367; 954; 1,077 to 1,585 |

bookings' p99 at a quarter of its peak was 3.7 ms, against 1.0 ms before the alert. Single runs still had 1 to 2 s, on
the JVM and on pallets, when the machine was busiest.

## Changes

| Commit | Change | Gain |
|---|---|---|
| 409b5dc | A grown pool of idle threads no longer makes the replica count as full. At most 16 connections open in a round. | JVM peak 781 to 6,108 |
| 409b5dc | A connection is evicted only once it has been idle as long as its replay would take. History advances on each full reply, without a scan. | bookings' p99 1,505 to 5.5 ms; one run of the old code also had 6.3 ms |
| 409b5dc | Request sleeps return at once. | pallets' p99 47 (with default skipping) to 8 ms |
| 409b5dc | An exec is unwound once, and the stack is read by page. | spooler's screener 810 to 322 µs |
| 409b5dc | TLS 1.3 resumption; tickets are acknowledged at once. | seals, replica and screener: 744 to 573 µs |
| a643e0f | Dormant tasks are not scanned. | `/proc` reads' share of the screeners' profile beside variants: JVM 72 to 11%, bookings 58 to 24%, pallets 44 to 20%. Total CPU time changed within noise at these sizes. |
| 8c4d433 | TLS 1.2 resumption, which has no key exchange. | Replica and screener: seals 813 to 279 µs, portal 2,850 to 827 µs. invoices gained nothing. |

The first five were measured together, each on the toy that it addresses.

Wrong guesses: the JVM was thought to be seldom idle. In fact one backlog grew its pool to 370 threads, and every new
connection then evicted an old one. The scan was thought to limit throughput, but rounds grow with the load and
share it. `dispatch` failed before any alert because its own traffic left a tour on a long-lived connection.

Not built:

- Context-switch events from `perf_event_open`. They do not show a task that is runnable and has no CPU yet.
- Comparing futex words without making the task stop: a woken thread can restore the word and run on.
- Attributing a hit to a connection. A variant must run alone anyway, so beside 1,000 variants/s it would save only the
  repetition of the benign tenth. An event loop also gives no sound link from a thread to a connection.

## A replica for each connection

91d55c1 has it, and 0dd9cfc removes it. Peaks in requests/s, on reserved cores, alternately except for
the prototype's third run:

| Toy | Shared | For each connection |
|---|---|---|
| freight | 22,878; 32,429; 25,370 | 2,242; 2,212; 2,153 |
| tracking | 13,354; 14,009; 15,012 | 2,271; 1,723; 1,336 |
| bookings | 7,566; 8,848; 8,858 | 187; 145; 71 |

That prototype runs sessions one at a time and starts replicas on demand. A perfect use of four cores would still
leave it behind, although 80% of these sessions reuse a long-lived connection. It also needs each login again.

## Variants that passed

- **Surplus heap bytes.** Replicas preload an allocator that removes them by growing and shrinking the chunk (28bdb45).
  pallets was restarted in 2 of 2 phases of 1,200 variants before, and in 0 of 2 after. Static executables cannot preload.
- **Work that alternates between tasks.** Any replica with 12 tasks was scanned in two passes. tariffs, whose workers talk to a
  stub, was restarted in 3 of 5 phases, and in 0 of 3 once only pools of polling tasks had that bound.
- **A login that is still being replayed.** portal's next request overtook it, got a 401 in the replica and passed. Input now
  waits for its client's history.
- **A silently skipped overflow.** A function with only an inline loop never ended the skipping of its last overflow (fd0491a).
- **A complete request and an unterminated exploit in one segment.** The reply made the guard forward the end of the stream.
- **Unread input** after an error reply, or behind a sleeping thread, now runs again in isolation. So does a step that starts a
  long sleep, which only an isolated replica skips: in the shared one it could be a watchdog.
- **A timer that expired just after the scan** counted as awaited. That was the probable cause of one failure in 32 runs of its
  test on starved cores. Another scan now follows.
- **A greeting** counted as empty while the connection had no worker. dispatch's divergent replies fell from 609 to 7.

A timer cannot be closed in general: its delay is unbounded, and every benign request would have to wait as long.
Timers of up to 250 ms after a reply are awaited only after a live hit.
