# The cost of a verdict and of a hit

## Problem

A hit in the shared replica started a search through isolated replicas, and then a new replica for the proof. At 1,000
variants a second the guard shed most of them without a proof. The target is 100 benign sessions a second beside 1,000
unseen variants from the same addresses, on 4 cores, with no benign failure. That leaves about 3 ms for each variant.

The roofline of a verdict is one native run. That of a hit is one run, one restore and one more run.

## Naming the session

| Option | Result |
|---|---|
| The connection that the thread last read | Not built: wrong for event loops and for work that another thread takes over |
| One step in every round | Exact, but loses the batching of benign load |
| One step after the start and after each failure; one more for each 128 clean steps | Chosen. Only the first hit after a quiet period needs a search |

## Confirming it

The proof runs in a replica restored from a checkpoint, and ends at its first hit. The checkpoint follows the patching
of the filters, and a warm-up that the agent chooses: two empty connections, or `GET /`.

| Change | Effect on one variant |
|---|---|
| Restore timerfds, eventfds and modified epoll entries (Asio) | `shipments`: 18.6 to 4.1 ms |
| Restore up to 16 written files of 1 MiB | `tariffs`: 29.2 to 4.4 ms; `demurrage`: 7.7 to 5.6 ms |
| Run the screener and its replica on one CPU, chosen again every 20 ms | `freight`: 2.04 to 1.48 ms, and a verdict 202 to 161 µs; `bookings`: 7.9 to 3.6 ms. Wake-ups across CPUs had been 30% of the profile |
| Omit threads and processes that the run has not woken | nginx: 7.6 to 9.8 ms before, 5.2 ms after |
| One malloc arena; one page scan for adjacent mappings | Not measured alone |

Writing memory back is what remains: 70% of the profile for nginx, and 25 to 28% for Redis and Node.

| Not built | Reason |
|---|---|
| Soft-dirty bits | The development kernel lacks them |
| Write protection through userfaultfd | Adds a large kernel interface to the sandbox |
| A forked copy of the process | Threads do not survive a fork |
| A checkpoint after client input | The proof would depend on another client |

Checkpoints and spare replicas first escaped the memory budget, which the resource test showed as an OOM kill. Now a
spare, or a checkpoint above 8 MiB, needs the allowance of a second replica. A report of each batch's CPU time was built
and deleted: the policy budgets waiting time.

## Figures

`python3 -m benchmarks.screening_cost TOY --seconds 1 --timeout 3 --tls-group X25519`, with real processes on 4 cores of
a 2.8 GHz Xeon that also ran the load generator. The machine's load average was 40 to 120. Ranges of three alternating
runs, in microseconds of CPU time. The share of variants with a proof is in parentheses; the old build shed the others.

| Service | Native | Verdict, before | After | Variant, before | After | Benign failures of 100, before; after |
|---|---|---|---|---|---|---|
| `freight` | 50-91 | 202-272 | 141-182 | 4,040-4,080 (0.58-0.75) | 1,080-1,320 (1) | 0; 0 |
| `bookings` | 307-410 | 781-858 | 704-768 | 9,040-11,120 (0.17) | 3,400-4,080 (1) | 0; 0 |
| `dispatch` (prefork) | 32-71 | 239-297 | 157-206 | 5,440-5,960 (0.13) | 2,680-3,120 | 0-5; 6-15 |
| Redis | 71-112 | 245-285 | 194-204 | 6,160-6,600 (0.16) | 4,600-5,040 | 0; 0 |
| Node | 430-530 | 694-833 | 581-732 | 15,280-16,080 (0.08) | 9,440-12,520 | 0; 0 |
| JVM | 940-1,770 | 1,374-1,559 | 1,836-2,867 | 15,280-22,320 (0.03-0.07) | 25,720-33,240 (0.86-1) | 0; 1-39 |
| nginx | 114-129 | No filter | 257-300 | No filter | 5,240 (one run) | 0 after |
| PostgreSQL (one run, 200 variants a second) | 750 | Not measured | 907 | Not measured | 152,000 | 16 of 40 after |

Where a variant costs over 3 ms, absence of failures depends on the policy's priorities, and the run lasted one second.

In one run each, 26 services had no benign failure. These had some:

| Service | Failures of 100 | Cause |
|---|---|---|
| `tariffs` | 9-11 | Not analysed |
| `portal` | 96 | 9.5 ms for each variant with a flat profile. Its TLS handshakes alone exceed 4 cores |
| `invoices` | 69 | Not analysed |
| `payroll` | 36-82 | Each run loads a library that has checks, which no restore undoes |
| `interchange` | 21 | Each connection runs a program, which no restore undoes |
| `spooler`, `archives`, `labels` | 31-80 | Injections wait for the verifier. Measured before `expects_injection` |

## Slow sessions in drills

With 100 hosts on 4 cores, single benign sessions took 3.4 to 4.4 s. Benign input that shared the first failed round
waited for the start of a second screener, whose stacks showed it blocked on the kernel's mount lock. Rounds of one step
from the start need no second screener: the maximum fell to 1.84 s in both runs. That remainder is a wait for the shared
replica, and was not analysed.

## Execution filters in the live service

In one run of 23 toys under the supervisor, no benign request trapped to the tracer, except in `sorter`. Its generated
code is verified at 0.36 traps a request, and it keeps about 35% of its throughput. Thread creation costs 0.12 stops a
request, with or without a filter. The other differences, 0 to 40% of CPU time, were within the noise of that run.

HAProxy with 32 threads got no execution filter: the runtime's 32 MiB had to follow the trampolines, and the thread arenas
left no such gap near the module. The runtime now goes into any gap if none is near.
