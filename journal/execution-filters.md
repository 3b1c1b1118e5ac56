# Execution filters

## Problem

In 0.3.0 safety rested on classifying input, so every request that was not known to be safe had to be
traced. A check inside the service makes safety independent of encoding, and lets screening be skipped.
It must work on stripped code, never fire on a benign request, and be applied under load.

All figures are from real processes on a 32-core machine with a load average of 20 to 65, so only large
ratios mean anything. `build/bin/execution_filter_benchmark` repeats most of them.

## Breakpoints or jumps

Both are built (02e3110; `HookEntry`). They share trampolines and checks. Microseconds for one call:

| Checked function | Unchecked | Jumps, live | Jumps, screening | Breakpoints, live |
|---|---|---|---|---|
| `memcpy` to the stack, 190 bytes | 0.79 | 0.93 | 0.94 | 118 |
| `sprintf` to the stack | 0.96 | 1.5 | 1.8 | 138 |
| Byte loop to the stack | 0.82 | 0.88 | 6.8 | 70 |
| `memcpy` to the heap | 0.78 | 0.85 | 0.80 | 63 |
| Byte loop to the heap | 0.90 | 2.0 | 1.5 | 6,155 |
| Request that inflates 3 x 8,000 bytes, heap checks in zlib | 284 | 301 | 337 | 569,000 |

Jumps won. The usual difficulty, that something may jump into the five replaced bytes, is not solved by
analysis: every displacement byte is a trapping opcode, and the tracer redirects a thread that arrives
there. That also makes patching under load safe. Moving whole functions was rejected without being built,
because it breaks exceptions and crash locations.

## Stack overflows: check the frame, not the write

The design intended a bounds check on the corrupting write. That needs a model of every writer, and costs
time for each byte. A shadow copy of the return address and saved registers, compared whenever control
leaves the function, needs no model and costs about 0.1 us a call. It alone stops zlib, `sscanf` and vector
loops. Records are keyed by stack address: a shadow stack for each thread would be wrong for coroutines.

Write checks remain for the heap, where a forged size word would pass a later comparison, and for
screening replicas, which must survive. A runtime call for each store cost 22 ns (zlib row: 700 us). An
inline first test (0aa3f0b) removed most of that. Stores within 384 bytes of a checked return address still
take the slow path in screening. With `sscanf` each hit ended the replica, so the stack is now saved around
an unmodelled call (de0f90f).

## Heap limits

Tracking `malloc` would miss older allocations and slow every caller. Reading the word before the
destination fails for interior pointers, and a client can forge it. So a write that covers no plausible
size word passes, and any other is decided by walking the arena. Past 1 MiB a walk starts from a cached
chunk, which can be stale: that can miss an overflow but cannot invent one.

## Wrong guesses

- Placing every template in every function of Redis, Python and SQLite found one false hit. A frame older
  than its filter was validated by reading the caller's code, which was patched too (6be9eac).
- The first search for taken addresses scanned whole segments. It accepted a marker function because a
  program header held its address (4a84717).
- Any address in generated code was a valid target, and the toys' marker is one. The rule that such a target
  must be aligned was added after reading that marker. An aligned address still passes.
- Any literal of the calling functions could justify a shell operator. A status format that ended in `;`
  let every injection of the service's own program pass on the labels toy. Now only the function that starts
  the command counts (4a84717). The rule remains a heuristic: it has no knowledge of the input.
- "Bytes of the proven writer must not run" would stop every real code generator. It now applies only if the
  same function emits the entry and stores data elsewhere, or if the code existed before any input.
- A tail-called `memcpy`, and a tail jump through a pointer, leave no frame. The trial reported both as
  uncovered. Derivation now follows tail calls (d31f88a).
- Skipping writes to function pointers in screening was rejected: such a write is no violation by itself, so
  the request would be forwarded and the replica would then miss the call.

## Time on the critical path

Milliseconds on a receiving host, medians of 5 to 7 runs, from the proof to the filter and from there to
its enforcement:

| | 0.3.0 | First version | ae4a692 |
|---|---|---|---|
| freight | 0.1 + 0.2 | 3.3 + 2.3 | 1.0 + 1.5 |
| dispatch (nine processes) | 1.3 + 0.4 | 40 + 13 | 4.3 + 9.6 |
| gatehouse (static) | | 19 + 1.0 | 4.2 + 0.7 |

Replacing `PTRACE_POKETEXT` saved 1.5 ms or more for each process of a trial. Patching only the processes
that wake saved eight of nine updates for dispatch. Indexing a static executable's functions saved 14 ms.
The live service is still patched one process after another, about 1 ms each. A trial that finds no unused
replica waits for one to start: 40 ms for the JSON API.

## Closing the gaps

`python3 -m benchmarks.detection_coverage` lists each toy's coverage at an origin and a receiver.

| Observation | Cause | Result |
|---|---|---|
| `invoices` was uncovered at the origin | Inferred, not rerun on the old code: the alert had lost its login, so the trial's unused replica rejected the cookie. | Covered in every trial from 88ed689 on, which includes 367dcd6. A failed trial is no longer final. |
| Three of 20 `-march=x86-64-v4` builds gave no alert | Their default triggers do not crash those builds. | Longer variants gave covered filters. |
| A marker ran although the bug was covered | The alert overflowed past the allocation and gave only write checks. A shorter variant replaced the function pointer inside it. | The branch gets its own check and trial (be8bff8). In one shared trial the write check fired first and hid a tail call. |
| `sscanf`, `fgets` and `istream::read` into the heap | No model | libc is checked like other code, at its own `memcpy` or its stores (be8bff8). `readv` and `recvmsg` got models. |

Comparing the next size word after an unmodelled call was rejected: input with NUL bytes can rewrite it unchanged.
Checking the stores of `memcpy` itself, where `memccpy` jumps to it, missed a variant. Following the tail call did not.

## Programs from data files

| Option | Why not |
|---|---|
| Refuse only a name that recent input contains | A compressed variant passes. |
| Hold the call until replicas have run the recent sessions | They lack the data file, so an encoded variant that depends on it looks like a benign request. |
| Check only the position that the proof used | A crafted alert can hide that the client chooses the first word too. |

None of those was built. The check instead reads the files that the service names (9a3c84a). A log would let a client add
words, so a writable file counts only if it is older than the first alert. Unprivileged code cannot tell who changed a
file, so a later edit by the operator is refused as well. So is a name that is computed from more than literals and a number.

## Failed fixes up to 0.5.0

| Attempt | Result |
|---|---|
| A heap copy's allocation is that of its first byte | `memcpy(buffer + offset, ...)` replaced a neighbour's pointer. |
| Trust any addend that points to the start of an allocation | GCC at `-Os` subtracts a row in advance, so each correct `table[index - 1]` was a hit. |
| Trust it only if no other assignment of that register exists | A branch before the copy removed the check. Following the reaching definitions then missed a bias in a frame slot or in cold code, and ended a correct run. |
| Check a caller's 32-bit offset too (8d2aaf8d) | A correct relative pointer has the same instructions and values as the exploit. Undone. |
| Seek function pointers at every offset, for packed tables | A small integer passed for the marker's address. An address with one nonzero byte must be aligned. |
| Key frame records by their stack address | Coroutines that share a stack were killed. The lookup of displaced records then faulted on a realigned frame, and so passed its overflow. |
| A frame without room in its table goes to the tracer | A recursion of 10,000 frames took 6 s. |
| Skip nearby writes until the function's next entry | An accept loop never makes one, so nine of ten variants passed screening. |
| Map the 32 MiB of tables outside `mlockall`'s limit of 8 MiB, in the live service | Replicas did not trace that call, so a worker that checks its result stayed uncovered. |
| `PTRACE_O_SUSPEND_SECCOMP` for a process that forbids executable mappings | It needs `CAP_SYS_ADMIN`, which the packaged agent lacks. Removed. Mapping the runtime in advance would put executable memory into each confined process of a host without any alert. |

The expected failure for that last case passed now and then, which looked like a wrong status. It was a race with a restart: 0 of 20 plain runs and 3 of 20 after earlier kills were covered, and in all three a variant hit the live check.
