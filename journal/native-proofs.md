# Proofs without a trace

## Problem

Version 0.3.0 traced every alert before it forwarded it. A request to an ordinary C++ JSON server exceeded the
first budget; Node, a JVM and TLS could not be traced; and zlib pinned the bytes that a challenge had to
change. The interpreter also had the last word: it left the upper ZMM bits after a VEX instruction, took
another path than the processor, and refuted real exploits of an AVX-512 build.

Figures are from real processes on a loaded 32-core virtual machine (load average 15 to 180), unless
labelled otherwise. The mechanism landed in 9f9e4e2.

## Finding the write

One run shows what is damaged: the slot of a bad return, a frame whose return address is not code, or a
broken chain of glibc chunks. A second run puts hardware watchpoints on that word and the one below.

| Problem | Solution |
|---|---|
| Another pool thread serves the second run | Stack addresses count from the thread pointer. |
| `_Unwind_RaiseException` overwrites its saved registers and return address, contiguously | It is the only function whose call frame information saves `rax`. |
| A leaf keeps its buffer in the red zone, so the overflow is a store at `rsp`, like a call | It is an overflow if the same activation has just stored to the word below. |
| Watchpoints miss `read()` | A second attempt stops at system calls. |
| A realigned frame loses `rsp` | The slot is taken at a breakpoint on the function's entry. |
| Handshakes and parsers use the same stack words: 243 stops a run for a TLS toy | The watch starts at a breakpoint on the owner, which stale return addresses below the slot identify: 18 stops (7ba329e). |

The last one fails for a leaf with a canonical target. The Node toy takes 2,514 stops, about 0.2 s, and a
large enough request would exceed the CPU limit. [critical-path.md](critical-path.md) corrects this diagnosis.

A preloaded allocator with guard pages was not built. It changes the heap layout of every replica, misses
static executables and start-up allocations, and cannot interpose on jemalloc's sized calls. The size field of
the next glibc chunk already lies at the usable size. Other allocators are therefore not covered.

## Hijacks that do not crash

Tracing every alert that shows nothing natively would leave forgeries as expensive as before. So the origin
publishes its challenge, which crashes. For alerts of 0.3.0, a second run with the claimed bytes changed
finds the slot. That doubled a refutation (2.2 ms of CPU); skipping it unless the bytes decode to mapped
code gave 1.2 ms (7ba329e). A forger who knows this still gets two runs, and a trace with a location of
two bytes.

Trace windows are gone. A session that exceeds a trace is traced once more without data flow, which still
shows diverted returns and indirect branches.

## One identity

The hijacked return, the store instruction and the type all vary with the input's length. The owner frame's
call does not. Naming the function alone was rejected: inlining puts unrelated bugs into one function. An
overflow inside an object is named by its use, because the filter checks that branch.

## Restoring a native run

A new replica costs 2 to 3 ms of CPU for the smallest toy, and over 100 ms for Node. Soft-dirty bits
are not in every kernel, and a fork cannot copy threads. The checkpoint writes back all populated
writable pages, and rescans only if the page fault count has changed. `PTRACE_SYSCALL` would cost two stops
for each call; an injected seccomp filter lets a typical request run without any. It needs `no_new_privs`.
Unlike the tracer's undo log, it also covers crashes, threads, forks and several processes. The JVM toy
and a toy that opens a file for writing are still replaced.

## Hangs

An instruction budget had ended a hanging forgery after 2.7 ms. A native budget that suits real services
costs 31 ms. Ending a first check after 1 ms plus twice the probe's cost without a page fault gives 4 ms.
A request that computes for longer without a fault, such as a password hash, needs a second attempt.

## Roofline

A valid check of freightd has a flat profile of about 3.4 ms with cold caches: 0.8 ms of user code, 0.5 ms
reading `/proc`, 0.3 ms of page faults, and 35 context switches at about 12 us each. The trial of the
execution filter took 830 `PTRACE_POKETEXT` calls of 1,157 system calls in its first version; the verdict
takes about 200. A refutation takes four context switches for each message, where two are the minimum. A pool of 64 threads
adds about 700 system calls to each restore.

Reading only `/proc/PID/syscall` for threads in `futex` halved the reads of an idle scan, and was withdrawn: a
thread that is being woken still shows its call, so a run could end before it began.

## Against 0.3.0

Real processes on an idle 32-core virtual machine, three alternating runs each.

| | 0ff7a88 | Native |
|---|---|---|
| Refutation, CPU ms (f58040c) | 3.42, 3.16, 2.80 | 1.30, 1.15, 1.19 |
| Valid check with its first filter | 1.55, 1.65, 1.66 | 2.32, 2.66, 2.43 |
| Hanging forgery | 2.77, 2.29, 2.53 | 4.00, 3.81, 3.87 |
| Last of 1,000 hosts, ms (36b6556) | 190, 172, 172 | 341, 341, 343 |
| The same with 30% hostile | 405, 403, 386 | 577, 478, 494 |

The time to the last host is **worse**. The check's extra 0.8 ms explains about 25 ms of the 170. The rest was
not profiled; each host now also patches its live service, and the overlay and screening changed too.

At f58040c the first filter of a drill took 41 to 252 ms. The first watchpoint on a host enables the kernel's
perf hooks and waits for an RCU grace period. With one allocated ahead (36b6556) it took 12 to 37 ms, on
another machine with less CPU steal.

## Wrong answers on the way

- Ranking an exec's sessions by how often they contain the program's name put benign ones first, and the
  trigger left the log unexamined. The text around the name tells them apart (2dbc493).
- A restored replica keeps its start-up secrets. It accepted its own earlier signed cookie, so minimisation
  dropped the login and no peer could verify the alert (367dcd6).
- Without call frame information, a challenge with a canonical target left the return unidentified (fe24f06).
