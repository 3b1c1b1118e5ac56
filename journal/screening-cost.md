# Screening long sessions

## Problem

A trace reaches its expression limit after about 30 KiB of parsed input. The job then fell back to a
native replay, which passes a hijack that does not crash. Every screening also traced the whole history.

## Options

| Option | Result |
|---|---|
| Trace again without the old messages | Not built: the replica would lack their state, so the verdict would be about another session. |
| Raise the limits | Not built: it moves the boundary, at 80 bytes for each expression node. |
| Replay old input natively, freeze the replica again, and trace from there | Chosen. Overlapping windows cover a long session. |

Windows alone lose a function pointer that one message overwrites and a much later one calls, because
native input has no data flow. So the targets of indirect transfers are searched for in that input.

## Gain of each change

Real processes: Redis with the toy module, on 32 shared cores at a load average of 60 to 160. Versions
ran alternately. Small differences mean nothing at that load. "All screened" uses
`gate_policy = "screen"` without a lease, so learning plays no part. Runs timed out at 25 s.

| Change | Workload | Before | After |
|---|---|---|---|
| Native history | One 2.3 MB value after a filter | 3 timeouts (16.9 s at load 80) | 8.5, 8.5, 9.7 s |
| Native history | 40 values of 4,000 bytes, one connection, all screened | 3 timeouts (under 1.6 requests/s) | 3.3, 3.8, 3.6 requests/s |
| No native run before a level 1 trace | 16 clients, pipelines of 16, all screened | 113, 83, 91 requests/s; 101 to 111 replicas | 115, 64, 89 requests/s; 71 to 81 replicas |
| 12 outstanding screenings instead of 4 | The same, two pairs only | 115, 64 requests/s | 180, 92 requests/s |

The first two rows were measured before the history was traced again after a crash or suspect, which
benign input rarely causes. Skipping the native run saves replicas but showed no gain in throughput.
The limit stays at 4: the cost of 12 to alert checks on a busy host, and the redundant screenings
before a safe path is learned, are not measured.

A wrong guess: the 160 requests/s of pipelined `redis-benchmark` were blamed on tracing the history.
Learning pipelined batches fixed it: 9 screenings, and 3,400 to 9,200 SET requests/s in six runs of 5,000.
The default suite at 2,000 requests still needs over 300 screenings, and took from 10 s to over 25 s.

## What remains

With the history traced, the hash table of `ExpressionPool` took 28% of the CPU time for the 2.3 MB
value. Each traced input byte is one insertion, so a direct index for input bytes is the next step.
