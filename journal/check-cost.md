# The CPU time of a check

## Problem

With 1,000 agents on one machine and 30% of them hostile, workers and replicas used about half of all
CPU time, mostly on forgeries. Each forgery also cost a `fork`, an `execve` and an exit, which take
kernel-wide locks.

`check-cost-benchmark` gives 32 workers their jobs in turn, so caches are cold, and counts the task clock
of workers, init processes and replicas. All figures are milliseconds of CPU for each job, from real
processes on a shared 32-core virtual machine at load averages of 40 to 390. Runs differ by up to 50%.
Running two versions at the same time on one core was the only way to see a difference of a few percent.

## Result

freightd with epoll, three alternating runs. A forgery is a benign session of the drill's, and includes
restoring or replacing its replica. A valid check includes the derivation, but not the later replacement.

| Job | 88e163d | Now | Goal |
|---|---|---|---|
| Valid first check | 2.6, 2.8, 2.4 | 1.4, 1.9, 1.8 | 1.5, mostly **missed** |
| Its deferred work | 7.2, 4.8, 5.4 | 2.8, 2.2, 3.5 | |
| Forgery | 29.0, 9.6, 8.2 | 3.0, 3.0, 3.3 | 2, **missed** |
| Hanging forgery | 8.5, 7.6, 8.7 | 2.6, 2.8, 3.7 | 2, **missed** |
| Worker start | 92, 77, 87 | 84, 56, 59 | |

Context switches for a forgery fell from 95 to 15. Services that fork or start a thread for each
connection cannot be restored, and gained less (medians of three alternating runs):

| Toy | Valid check | Forgery |
|---|---|---|
| freightd, threaded | 5.1 to 4.1 | 12.1 to 7.8; worst run 20.8 |
| freightd, forking | 4.4 to 3.8 | 11.2 to 7.8; worst run 18.0 |
| freightd, five messages (restored) | 9.1 to 5.8 | |
| trackingd | 9.2 to 7.7 | |
| spoolerd | 12.0 to 12.0 | |

## Changes, in order

The first two rows are single runs. The others are three simultaneous runs against the version before.

| Change | Valid | Forgery | Hang |
|---|---|---|---|
| The tracer reads, writes and polls for the tracee; blocks in an arena (not timed apart) | 2.7 to 1.6 | 8.5 to 5.9 | 8.2 to 6.1 |
| Restore the traced replica; kill replicas after the verdict | noise | 5.9 to 3.4 | 6.1 to 3.9 |
| Keep the heap; no copy log for a discarded trace; patch the memory map; merge flushed ranges | none | -2% | -41% |
| Find expression nodes through their newest operand | none | -5% | -8% |
| The challenge solver evaluates only nodes whose operands changed (telemetryd) | 6.3, 6.2, 4.1 to 4.9, 3.3, 3.4 | | |

Preloading 1,000 library blocks and not 3,000 cut the warm-up from 43 to 23 ms and the heap by 1.6 MiB.
A first trace then lifts 0 to 360 more instructions. Skipping libVEX's type checks was not timed apart;
they had about a fifth of the user time of a start.

## Why restore, and not fork or emulate

- A fork from a snapshot costs 0.8 ms ([replica-cost.md](replica-cost.md)), still takes the task list
  lock, and cannot copy threads.
- Emulating every system call would leave the replica untouched, but a wrong model of the kernel would
  refute true alerts. Redis also needs over 100 native instructions for each session. Not built.
- Restoring uses the real kernel, and anything unknown falls back to a new replica.

Review found three faults in the first version. A datagram that the service sent to another of its own
sockets survived. So did the loss of an edge-triggered event. A close with `SO_LINGER` could block. Each
now discards the replica. One trap was foreseen: a `signalfd` is readable only for the process that has
the signal, so the tracer never polls the epoll instance of a service that has one.

Redis needed two more reversible calls, both from jemalloc. Its restored clock makes its periodic work
due in every trace, which then has 105,000 instructions and not 29,000. It still gains: 40 traced and
40 native replays took 2.2, 2.1 and 2.3 s of CPU, against 2.6, 2.6 and 3.0 s.

## What failed

| Attempt | Result |
|---|---|
| Remove dead register and flag writes from blocks | 1 to 3%, for 70 lines; dropped a second time |
| Prefetch each block's operations | Nothing |
| `malloc_trim` when idle | It releases the chunks that are reused first: 44 page faults in a check, not 18 |
| Reserve 8,192 expression nodes | It exceeds the resident heap: 27 page faults, not 18 |

## What remains

A forgery is now about 60% interpretation, with a flat profile, and the rest is loopback TCP and about
seven ptrace steps. The next large step is native code for blocks without input.

Replenishing is delayed, but does not run at low priority: an unprivileged process cannot raise its
priority again, and the next check may have to wait for that replica.

The worker's one `pivot_root` visits every task of the machine: 7 ms at 1,000 hosts on one machine.
Covering the root instead would leave the host's mounts beneath a process that handles exploits.
