# Execution filters for a service that Tocsin did not start

## Problem

In 0.5.0 the supervisor traced the service from its launch, and seccomp filters showed it each `execve` and each mapped
library. An attached service has neither. Before an alert nothing may touch it. Afterwards every process that is restarted,
forked, re-executed or updated, or that loads the module late, may run the proven code only with its checks. Other programs must not
be delayed, and the death of a Tocsin process may cost one restart, but never an unchecked run.

## Three designs

| Design | What was built |
|---|---|
| Seize | The existing patcher, attached with `PTRACE_SEIZE` after the alert. A kernel program stops later processes. It is the product. |
| Uprobes | One probe for each hook of the same `FunctionPlan`. The kernel checks return addresses and counted stack copies. Any other hook only pays for its probe, so the heap figure is a lower bound. |
| Mix | One probe at the entry of the proven function, which would stop an unpatched process. Only its cost was built. |

The last two and the comparison are in 46264695 (`benchmarks/filter_designs/compare.py`), and df57095d removes them.
Figures are ranges of three alternating rounds of real processes, on Linux 7.3 in a virtual machine. They had 4 cores of a
machine with a load average of 55 to 90, so only large ratios mean anything.

| Debian's Redis with the toy module gets a trigger | No filter | Seize | Uprobes |
|---|---|---|---|
| After a restart | Unchecked | Stopped | Stopped |
| After the module is replaced by a new file with the same code | Unchecked | Stopped | **Unchecked** |
| The same while no Tocsin process runs | Unchecked | Held at the `mmap` | **Unchecked** |

| Cost | No filter | Seize | Uprobes | Mix |
|---|---|---|---|---|
| Call with a `memcpy` to the stack, µs (4 probes) | 1.0 to 1.1 | 1.2 to 1.3 | 17 to 20 | 7.5 to 13 |
| Call with a byte loop to the heap, µs (10 probes) | 1.1 | 1.4 | 138 to 167 | 7.7 to 9.4 |
| Redis, the checked command, 1,000 requests/s | 62 to 82 | 63 to 67 | 40 to 49 | 59 to 81 |
| Redis, `GET`, 1,000 requests/s | 58 to 84 | 64 to 75 | 65 to 82 | 52 to 89 |
| Redis, from its start to its first reply, ms | 14 to 24 | 16 to 33 | 12 to 24 | 13 to 15 |
| First installation in Redis, ms | | 2.3, 3.2 and 22 | 24 to 32 | 92 to 168 |

The probes' installation includes loading their program, which a product would do in advance. A probe alone took 0.5 ms in an earlier prototype.

**Seizing won on the first criterion.** A probe belongs to an inode, so a package upgrade that keeps the bug removes the filter.
Closing that gap needs a program that stops a process at the `mmap` of a file name, and with that program the patcher needs no
probe. The mix has the same gap, and adds a trap to each call. Uprobes would also need a second implementation of the 1,100-line runtime, without
its heap walk and its questions to the tracer, and they trap in replicas and in other users of the file.

What uprobes do better: the death of Tocsin costs no restart, and they interrupt no system call.

## Stopping a process that maps the module

| Option | Result |
|---|---|
| Inject a seccomp filter at the seizure | Not built. It cannot be removed, and without a tracer its calls fail with `ENOSYS`, so `filter disable` could never detach. |
| Trace every process of the cgroup | Not built. A restart by systemd descends from none of them, and every helper would die with the tracer. |
| `sched_process_exec` and `vm_unmapped_area` | The first plan, because both are free for other calls. Dropped before it was built: for a library with a large segment alignment, glibc reserves anonymous memory and maps the file with `MAP_FIXED`, which that tracepoint does not see. And one `SIGCONT`, which systemd sends with each `SIGTERM`, would release the process unchecked. |
| `sys_exit` | Chosen. It sees `execve` and every executable `mmap`, and stops a continued process again at its next call. |

`sys_exit` runs for every system call of the machine, so it is attached only while some service has a filter. It then adds 28 to 37 ns to a
`getppid` of 114 ns in a process of the root cgroup (minimum of 200 batches, three rounds). Each level of a process's cgroup adds a look-up.
An untraced process of the service paid 110 to 130 ns, before the program's tests were reordered.

The kernel matches the file's name, and for a library also its size, which finds the copy that a JNI loader extracts under a random name.
A wrong match costs one stop. The C library alone holds no process, or every program would wait for the tracer.

## Staying attached

Seizing, patching and detaching would survive the tracer's death. It was not built, because correct runs trap: the first use of a heap region or a
call target, and a thread that arrives inside a patch. So the tracer stays, with `PTRACE_O_EXITKILL`, but only while a process has a patch or a
call check. A service whose vendor has fixed the function is held for one stop at each start, and then runs untraced.

- **Seccomp.** The tracer has not seen the service install its filters, and systemd's `SystemCallFilter=` kills. Assuming that they refuse would fail
  most hardened units, and assuming that they allow would kill some. `PTRACE_O_SUSPEND_SECCOMP` around the injected calls avoids both. It needs `CAP_SYS_ADMIN`,
  and a tracer without a seccomp filter of its own.
- **`execve`.** A tracepoint can neither fail nor delay the call. A breakpoint at `mov $59, %eax; syscall` in the C library can, and a `vfork` child of
  a runtime that bypasses the library is stepped. Stepping every child was rejected: `posix_spawn` makes over 100 calls, and a forked worker never calls `execve`.
- **Blocking calls.** The prototype's seizure failed 480 of 480 `epoll_wait` calls and cut most blocking writes. The supervisor's repair of both
  applies unchanged, also to the other threads of a process that a late `dlopen` has stopped.

## The signal state after a trap

The kernel unblocks a forced signal and resets its handler before the tracer sees it. In 0.5.0 the supervisor recorded handlers from `rt_sigaction`
and restored them, but blocked the signal again only in a process with one thread. A seized process's handlers are now read by an injected call,
and the kernel program reports later changes.

The kernel keeps no record of the mask. Unblocking the signal around each trap would be exact, but needs a system call that the service's seccomp filter
may answer with a kill. So the mask is inferred: from a reset that no other thread can have caused, or else from the other fault signals being blocked.
A thread without a handler that blocks only that signal still loses the block. A replica does not restore a handler from its start.

## Wrong guesses

- A hold's `SIGSTOP` can still be pending when the tracer injects a call. The injector took it for an operator's and sent it again, which stopped a
  re-executed service for good.
- Each seizure mapped a new runtime. Only about 20 fit near a module, so a load test that enabled and disabled a filter ran out of addresses. A runtime that an
  earlier tracer has left is now reset and reused.
- Restoring the code is not enough before a detach: a thread can be inside a trampoline, and trap later. The runtime now has a flag that
  disables it, and a thread inside the runtime itself is detached a moment later.
- Redis listens before it loads its modules, so a held Redis accepts connections into its backlog. That input is read only after the patch.
