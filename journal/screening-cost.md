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

## Summaries, and the order of the queue

Real processes, `benchmarks.screening_cost`, 32 shared cores at load averages of 100 to 300. The steps are
single runs, in order, and the tracer became cheaper in the same period.

| Step | 1,000 requests on one `freight` connection | 2.3 MB value |
|---|---|---|
| 88e163d | 47 s | 5.0 s |
| No second trace after a complete one; the direct index; reads and writes run in the tracer | 15 s | 3.3 s |
| Learning from a summary before replaying the history; restored replicas | 6.3 s | |
| A table of character pairs in the search for addresses | 5.0 s | 2.8 s |
| A summary continues after an unmatched frame | 4.5 s | |

A summary's verdict is ignored, so it admits only what a client could teach by sending the summary itself.
Tracing fewer old frames was rejected because it weakens the verdict. Resuming the previous screening's
replica would remove the history's cost entirely, but needs one replica for each waiting connection.
The large value is traced in two segmentations, at about 80 bytes of fresh memory for each byte.
Pipelined Redis is not slow while it is learned: it stalls once, for five screenings on cold workers.

After a gate reopened, held triggers took all four screening slots. Frames that resemble an exploit in
address and size now run one at a time. At first a proof marked the size of its batch's first frame, which
is often benign: a request behind 50 triggers from its own address then took up to 790 ms. Marking only the
blocked frame gave 46 to 64 ms, against 278 to 405 ms at 88e163d.

The backoff on a saturated host showed no clear gain by itself: with 100 hosts on 3 cores, the last first
reply came 0.8 s after the last gate opened without it, and 0.7 to 0.9 s with it. That set-up gives each
core ten times the triggers and benign sessions of a 1,000-host drill. Learning was not moved to a
background job: the session's next request would then be screened too.
