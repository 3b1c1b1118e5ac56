# Wake-ups, batches and the guard's tail latency

## Problem

The guard only equalled HAProxy's throughput, its p99 was up to 1.7 times as high, and UDP reached an
eighth of the bare service's rate.

## Method

`benchmarks.guard`: real processes on an otherwise idle 32-core EPYC virtual machine, 100 filters, all of
Tocsin on one core. Each option was a temporary switch in its own agent, and the agents alternated.
Figures are medians of 5 or 6 rounds of 0.8 to 2 s. Rounds vary by about 10%, so **a difference under 5% is
not established**. The switches were not committed.

## Roofline

`perf` puts 93% of the guard's time in the kernel: 81% in the two sends of a request, 7% in the two reads and
2% in `epoll_wait`. On loopback a send also runs the receiver's TCP input. The first design concluded that
user space could gain at most a tenth. That was wrong: 32% of the time is spent waking the receiver on an
idle CPU, and the order of the sends decides how often that happens. Without any wake-up, 25 us would
become 17. io_uring would save system call entries (2%), and its operations bypass the seccomp filter,
so it was not built.

A bare UDP request is one read and one send, and takes 6.6 us on each of three cores. A proxy needs two
of each, so one core is limited to about 76,000 requests/s, a sixth of the bare rate.

## Throughput options

Shadow replay was off for these comparisons.

| Workload | Option | Requests/s without | With | Choice |
|---|---|---|---|---|
| Small requests | Group ready events by direction | 38,376 | 42,895 | Kept |
| | Also by the receiver's CPU (`SO_INCOMING_CPU`) | 42,895 | 45,471 | Kept |
| | Both, with 32 events per iteration | 45,471 | 42,566 | Dropped |
| | Reno for BBR on the service's socket | 38,376 | 39,686 | Dropped |
| Churn | Group by direction | 8,926 | 9,577 | Kept |
| | Connect, read and send within the accept handler | 8,926 | 8,728 | Dropped |
| | Also send the handshake's last ACK with the request | 8,728 | 8,739 | Dropped |
| 1 MiB replies | A pipe of 512 KiB, not 64 | 2,486 | 2,742 | Kept; HAProxy gets it too |
| | Reno on both sockets | 2,486 | 2,855 | Dropped: the public socket's algorithm is the operator's choice |
| UDP | No `IP_PKTINFO` on a socket with one address | 53,635 | 54,106 | Kept |
| | Also `sendmmsg` | 54,106 | 54,545 | |
| | Also `recvmmsg` | 54,106 | 58,836 | |
| | Also both | 54,106 | 64,330 | Kept |

Groups run in the order of their oldest events. With a fixed order, an event that just missed one iteration
could wait for the whole of the next. The benchmark's clients are on loopback, as behind a TLS terminator.
With remote clients only the service's wake-ups can be saved; that was not measured.

## The tail is shadow replay

A replay has 1% of a core on average, but competes with the guard while it runs.

| Variant | Churn p99 ms | Small requests, p99 ms | Replays under churn |
|---|---|---|---|
| HAProxy | 6.3 (5.7 to 7.0) | 2.6 (2.4 to 3.3) | |
| Default | 6.8 (5.2 to 8.0) | 2.7 (1.8 to 5.5) | 183 |
| Workers and replicas in `SCHED_BATCH` | 6.9 (5.5 to 8.3) | 2.2 (1.9 to 7.6) | 157 |
| A 100 us scheduler slice for the guard | 7.6 (5.9 to 8.3) | 2.5 (2.1 to 5.9) | 178 |
| Workers and replicas in `SCHED_IDLE` | 5.5 (4.9 to 5.9) | 2.2 (1.9 to 2.5) | 42 |
| No shadow replay | 5.6 (4.7 to 7.0) | 2.2 (1.7 to 2.5) | 0 |

Idle priority removes the tail, but a client that loads the host could then starve the detector. So the
priority is unchanged.

The benchmark also overstated the cost. While other targets ran, an agent saved up to 10 s of budget, and
spent it in the next short measurement: churn had a p99 of 11.7 ms in rounds of 0.8 s. Each measurement now
follows 0.5 s of load. `--warm-up-seconds 0` still shows what the start of a burst pays.

## Large requests

HAProxy can splice a 60 KB request. The guard reads it, copies it to the session log and sends it, and
the log's `memmove` calls are 9 to 14% of its time. Two ideas were not built:

- Judging a `MSG_PEEK` copy and splicing the original saves the send's copy. But a local sender can share
  pages with the socket and change them after the verdict.
- Moving the log's head forward instead of its tail back moves about 580 KB per 11 requests in place of
  660, by calculation, and doubles the resident size.

## Memory

| Change | Result |
|---|---|
| Leaves of the specific index as linked lists inside their parent | `filter_benchmark`, 10,000 filters: 5,012 KiB, from 5,810 |
| No second set of filter identifiers in the guard | 80 bytes per filter, by calculation |
| Held input is split at most 1,024 frames ahead | 256 waiting clients with one-byte frames: under 48 MiB, from 113 |

## Result

With default detectors, 5 to 7 alternating rounds of 2 s. The gains are smaller than the short comparisons
suggested, and most ranges overlap. HAProxy has its fastest tuning in each row.

| Requests/s | Before | After | HAProxy |
|---|---|---|---|
| Small requests | 42,592 | 46,613 | 44,399 |
| One connection | 4,719 | 4,452 | 4,546 |
| Churn | 7,935 | 8,233 | 7,610 |
| Beside 9,900 idle connections | 40,066 | 48,838 | 46,043 |
| 1 MiB replies | 2,474 | 2,728 | 2,807 |
| 60 KB echoes | 23 | 17,691 | 26,171 |
| UDP, 64 flows | 53,080 | 59,270 | |

The 23 requests/s were a fault in learning, which did not handle sessions of large frames. The 13,045 that
had been published for this workload could be reproduced only after small echoes had been learned.
