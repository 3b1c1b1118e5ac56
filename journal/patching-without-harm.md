# Patching without harm to a benign run

## Problem

Testers found twelve ways in which a filter harmed a service that no exploit had reached. Most came from two decisions in
[attached-execution-filters.md](attached-execution-filters.md): the tracer stays attached, and a hold is a real signal.

## Can a patched process keep its checks without a tracer?

No. This is from reading the runtime and the kernel's interfaces; no prototype was built.

- A correct run traps: for the first use of a heap region or a call target, for a frame that is older than the filter, for a
  speculative load that faults, and for a thread that arrives inside a window. The answers need the unwinder and `/proc`.
- A handler for these signals inside the process would replace the service's own, and the runtime may make no system call.
- A kernel program cannot turn a trap into a stop. It can only add a signal, and the kernel delivers a synchronous one first.

So the tracer stays, and the aim became that its absence only delays the process.

## After the observer's death

| Option | Result |
|---|---|
| A second, smaller tracer process | Not built. It can die too. |
| Keep each process nominally in a group-stop, which the kernel resumes when the tracer exits | Not built. The parent would see a stop for good. |
| A pipe of the observer with `F_SETSIG` of SIGSTOP | Not built. Two descriptors for each process, and it interrupts idle services. |
| Let it run on | Not built. Each `execve` breakpoint and each watched write would kill it. |
| Mark it, and hold it at its next system call | Chosen. An idle process is not disturbed, and input is never used unchecked. |

A mark is an entry of the existing map of holds with a flag in its key, so the pins keep their layout.
The next observer may have other filters or another version. So it restores the code from a log in the old runtime, instead of taking the patches over.

If the tracer exits after it has received a trap, the kernel discards the signal, and a failed check would pass. The tracer therefore looks at each event
with `WNOWAIT`, and sets `PTRACE_O_EXITKILL` before it receives a trap. The option also covers injected calls and the completion of a transfer.
Hooks in a language runtime allow everything without a tracer, so their processes keep it.

## Holds

A kernel program can stop a task only by a signal. Tracing every process of the cgroup would avoid real stops, but would delay every other program.
Continuing a wrapper that has stopped itself races with its own `kill`, and it then sends SIGCONT to its child. So the wait that reports a stop is held too, and restarted.

## Wrong guesses

- The first test for a call that a signal had ended read `TIF_SIGPENDING` as bit 2 of the thread's flags. On Linux 7.3 that changed nothing: 55 of 706 replies were still short,
  and the new test failed 6 of 10 runs. Without that condition it passed 10 of 10. The flag is bit 1 there; that Linux 6.18 moved it is from memory.
- The second test looked only at the call's result and `O_NONBLOCK`. A tester showed that it also resumed transfers which a socket's timeout had ended (2.04 s instead of 1.02 s), and
  made a `sendfile` that ends at the end of its file 15 to 50 times slower. A transfer now needs both tests, with the bit that the kernel's version selects.
