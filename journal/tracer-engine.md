# The tracer's engine

**Problem.** Every host traces an alert before it can derive a filter, so tracing is on the critical
path. The goal was 2 to 3 ms of CPU for a worker's first trace of a toy, with 10 ms as the ceiling.

All figures are from real processes on one shared 32-core virtual machine, at load averages of 19 to
187. The machine is memory-bound: a pointer chase over 4 MiB took 104 ns per load. CPU time is the
tracing process's own and excludes the replica's share of each system call. Four copies of one binary,
timed alternately, gave medians up to 13% apart, so smaller differences below mean nothing.

## Choosing an engine

The first two rows ran one `sscanf`, `strstr` and `snprintf` (4,800 instructions), five times, in a
throwaway program. They track no data flow, so they are lower bounds.
The third row is the whole tracer on the threaded freight toy's trigger,
a different workload of similar size (5,700 instructions and 21 system calls), run once before any of
the optimisations below.

| Engine | First run | Translated already | Notes |
|---|---|---|---|
| ptrace single steps | 438 to 495 ms | the same | About 95 us per instruction |
| Unicorn 2.0.1, empty hook on each instruction | 7.5 to 9.5 ms, plus 0.8 to 9.2 ms to open | 0.6 to 1.2 ms | Without masked CPU features it stopped at an invalid instruction after 102 |
| libVEX IR, interpreted with expressions | 7.6 ms | 2.6 ms | |

Unicorn executes quickly but does not say what an instruction computes, so expressions would need a
second source of semantics. libVEX gives both from one description. We chose it.

libVEX lifts at 1.2 us per instruction without optimisation and at 2.1 us with it. Unoptimised IR also
keeps the registers exact after each instruction, which is what lets any instruction fall back to a
native step. Stubbing out its sanity checks gained nothing.

## The other two engines on real services

We ran this comparison after the choice. A throwaway ptrace program ran each service natively until it
had read its first request, and from there under one engine until the reply, the fault or (spooler) the
process creation. Toys got their trigger, nginx one `GET` and Redis one `SET`. Unicorn copied pages on
demand and ran system calls in the service. Neither engine tracked data flow, and the libVEX traces
start earlier, at the connection. Real processes, load average 11 at the end; ranges of three first runs,
in the tracing process's CPU milliseconds, without opening Unicorn.

| Service | Instructions | Single steps | Unicorn, service unchanged | Unicorn, CPU features masked | libVEX, no warm-up (from Result) |
|---|---|---|---|---|---|
| telemetry | 2,600 | 90 to 106 | 1.5 (first run) | 1.2 to 1.4 | 3.5 |
| freight | 2,000 | 59 to 81 | Fails after 37 instructions | 6.7 to 7.4 | 5.9 |
| tracking | 7,800 to 8,300 | 265 to 316 | Fails after 66 | 11.8 to 13.0 | 16.4 |
| spooler | 1,700 to 1,800 | 65 to 78 | Fails after 53 | 10.2 to 11.7 | 16.3 |
| nginx | 6,800 to 7,000 | 201 to 251 | Fails after 427 | 26 to 29 | 26 |
| Redis | 9,600 or 142,000 | 5,200 to 5,278 | Fails after 177 | 42, 53 and 307 | 68 |

Each failure is `UC_ERR_INSN_INVALID`: at `xsavec` in the dynamic loader for freight, and at an
EVEX-encoded instruction in libc for the others. "Masked" starts the service with a `GLIBC_TUNABLES`
value that hides AVX, AVX-512, BMI and XSAVE, so the replica runs other libc code than the live service.
Single stepping's wall time is about three times its CPU time. Redis took the long path in every
single-stepped run and in the slowest Unicorn run; we did not find out why.

The choice stands. Unicorn without data flow costs about as much as the whole libVEX tracer.

## Decisions

- **Interpret from the connection on**, and not from the first read as first planned. There is one mode
  and not two, and frames, clock reads and nonces before the read are seen. It costs the accept path.
- **Step over `syscall`.** `PTRACE_SINGLESTEP` stops once per call and `PTRACE_SYSCALL` twice. It also
  stops at the first instruction of a signal handler.
- **Masks become per-byte conditions**, by descending the expression with the traced values. The index
  of the first match is concrete, so string lengths do not grow into large expressions.
- **Search functions are replaced.** We expected to need no function summaries. glibc's `strstr` family
  gave conditions that fit almost no other request, and a decoder built on `strchr(alphabet, c)` would
  have lost its dependence on the input.

## Optimisations

Median CPU milliseconds on each toy's trigger. Each row adds one change to the row above, and the
binaries of one table were timed alternately.

Repeated traces, 30 samples. Here the spooler session runs to its end.

| Change | freight | tracking | telemetry | spooler |
|---|---|---|---|---|
| First version | 1.94 | 7.69 | 1.56 | 17.4 |
| Index blocks by file offset across traces (tracking: 147 to 108 page reads) | 2.00 | 7.13 | 1.49 | 19.0 |
| Cache constant nodes; one-byte load path | 1.81 | 6.65 | 1.54 | 18.4 |
| Answer `posix_spawn`'s no-op `rt_sigaction` calls (153 to 41 system calls) | 1.71 | 6.96 | 1.66 | 8.4 |
| Read again only the pages that a call can change (108 to 74 page reads) | 1.71 | 6.46 | 1.41 | 7.9 |

First trace after warm-up, 15 samples. From here on the spooler trace stops at its exec.

| Change | freight | tracking | telemetry | spooler | Kept |
|---|---|---|---|---|---|
| Preload 2,400 blocks; resident heap | 1.63 | 5.22 | 1.42 | 7.5 | yes |
| Remove dead flag writes from blocks | 1.62 | 5.07 | 1.36 | 7.7 | no |
| Group the block index by address | 1.63 | 5.18 | 1.37 | 7.9 | no |
| Preload 6,000 blocks | 1.53 | 4.70 | 1.41 | 6.3 | yes |

The resident heap first gained nothing: tracking took 503 page faults before and 501 after. The pool
forked after the warm-up, which write-protected the heap again. With the warm-up last it takes 31.

Running the worker and its replicas on one CPU (`taskset`) saved 9 to 26%. It is not built in: a
pinned trace cannot move to an idle core, and we have not measured what that does to the last host.

## Result

Median (range) of 15 first traces, in CPU milliseconds; three for Redis and nginx, given as a range.

| Service | Instructions | System calls | No warm-up | After warm-up |
|---|---|---|---|---|
| telemetry | 2,600 | 2 | 3.5 (2.7 to 4.3) | 1.5 (1.3 to 1.8) |
| freight | 3,000 | 8 | 5.9 (5.0 to 6.9) | 1.8 (1.3 to 2.4) |
| tracking | 7,900 | 20 | 16.4 (11.9 to 25.2) | 5.1 (4.4 to 7.5) |
| spooler | under 13,800 | 31 | 16.3 (14.1 to 20.4) | 7.2 (6.7 to 10.9) |
| nginx, one `GET`, no probe | 11,700 | 12 | 26 (one run) | 14 to 19 |
| Redis, one `SET`, no probe | 26,100 | 25 | 68 (one run) | 41 to 47 |

Two toys meet the goal. Two miss it, and the spooler's worst run exceeds the ceiling. The warm-up costs
48 to 66 ms and 3.5 MiB on a toy, and about 100 ms and 5 MiB on Redis or nginx.

A native replay of the same triggers costs 0.2 to 1.5 ms, which is the floor. The profile above that is
flat: no function has over 8% of the samples. What remains:

- Redis makes 117 native steps, at about 95 us each. Interpreting those instructions would save about
  11 ms.
- Each 16-byte vector comparison creates about 50 expression nodes. A pipelined HTTP session needs about
  3,000 nodes per request, so a session of about a thousand such requests reaches the expression limit.
