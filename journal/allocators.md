# Proofs and checks without glibc

## Problem

Heap proofs and checks read glibc's size fields, the stack protector's proof read glibc's message, and unwinding needed libc's call frame information.
jemalloc and tcmalloc have no bytes between allocations. musl has four, reports a smashed canary by `hlt` alone, and has 4 frame records in its whole library.

## Where an allocation ends

| Option | Result |
|---|---|
| Replace the replica's allocator by glibc's | Built earlier, and gave a false alert. |
| Preload a wrapper that adds red zones | Not built. It misses static programs, needs a wrapper for each sized interface, and the trial of a filter would see other sizes than the live service. |
| Hook `malloc` and `free` | Not built. It knows no buffer that is older than the filter, and costs time on each allocation. |
| Call `malloc_usable_size` | It needs the allocation's start, and crashes on other pointers. |
| Read the allocator's metadata (chosen) | Two loads of a radix tree for jemalloc and tcmalloc, and a search for the group's header for musl. One freestanding header serves the tracer and the runtime. |

Distributions strip the symbols of those trees. `allocator_discovery.cpp` finds the table of size classes by its values, and the root by a leaf whose
descriptor points back to its own index. That also finds a static jemalloc. The first version read only the start of a leaf, and missed tcmalloc, which zeroes all 2 MiB of it.
Only Debian 12's jemalloc 5.3.0, gperftools 2.10 and musl 1.2.3 were run. An unknown layout is not recognised, which gives no proof and no check.

## What proves an overflow

Adjacent slots make two correct writes look like one overflow. A rope of 48-byte chunks has consecutive input across each boundary, and one loop stores it by one instruction.

| Rule considered | Why it is not enough |
|---|---|
| Consecutive hits with the same stack pointer, as for glibc | The rope, and `sscanf("%48c%48c")` |
| Registers advance by the same stride at three hits | An outer loop's index is a small number, like the data. |
| The next slot is free | Thread caches hold free slots, and the metadata counts them as allocated. |

So a write counts if one instruction, one system call or one call of a frameless libc function covers both sides. For any other, the watcher sets the trap flag at the last store before
the boundary and steps to the first one after it. A correct service must have the second pointer from somewhere: it is in a register, is loaded, or is returned. Each of those ends the attempt.
`test_filling_allocations_that_adjoin_is_no_overflow` has three correct forms at `-O0` and `-O2`.

The live check cannot step, so a loop of stores has no execution filter there, and the verifier screens its input. For musl's four header bytes a check of single stores would be sound, but the trampolines'
fast path tests for a size field of glibc. That was not changed.

## musl

- **Unwinding** follows the code from the instruction pointer to a `ret`, and tracks the stack pointer and the pops. Scanning the stack for return addresses was rejected: `vfprintf`'s frame holds stale ones.
- **The stack protector** is recognised by the caller's code: a `hlt` whose call is the mismatch branch after a read of `%fs:0x28`. That needs no symbol, so it holds for static programs.

## The other gaps in coverage

| Gap | Attempt | Result |
|---|---|---|
| An exploit that needs a word of the password | The word stays if it is a constant of the service and a colon follows. | `token:...` has an alert. A needed word before a space or a comma may be a valid password, and still has none. |
| An exploit over `max_session_bytes` | If the same padding lies on both sides of the discarded bytes, a candidate has it in their place. | It works up to 768 KiB, behind the proxy. Arbitrary filler was rejected: it turns a benign upload into an overflow, and blames its client. |
| A hijack of a later socket that does not crash | The tracer replays on that socket. | It has an alert, and no input filter. That also allowed the [fix](bindings.md#a-ports-several-sockets) that had been undone. |
| A heap offset that a caller adds | None beyond [the earlier one](execution-filters.md#failed-fixes-up-to-050). | A correct relative pointer has the same instructions and values as the exploit, so no check at run time tells them apart. |
