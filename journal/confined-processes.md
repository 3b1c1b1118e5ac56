# Patching a process that has its own seccomp filter

Injected `mmap`, `mprotect` and `madvise` calls pass the process's own filters. The
[interface review](interface-review-0.4.md) saw patching kill five of five confined children (real processes).

| Option | Result |
|---|---|
| Stop injecting after the first death (7345528) | One of five died. |
| `PTRACE_O_SUSPEND_SECCOMP`, `PTRACE_SECCOMP_GET_FILTER` | Not tried: both need `CAP_SYS_ADMIN` and an unconfined tracer. |
| Never inject into a task with more filters than ours | Not tried: a filter that allows `mmap` would also cost the checks. |
| Reserve the memory before the service confines itself | Not tried: trampolines mirror their module, are never overwritten, and so need one reservation for each module and update. |
| Prepend an exemption to the service's filter | Not tried: it weakens a defence that the operator chose. |
| Copy each filter at its installation, and evaluate it before each injected call | Chosen. None of five died. |

A service without a filter pays one register read at each seccomp stop. The evaluator is our own, because libseccomp
has none and libpcap's loads words in network byte order. A test compares it with the kernel on random programs.

## Limits

- A process that may not map code stays unpatched, which is a reported failure, so all input is screened.
  Wrong guess: that its successor is patched in time. A run was patched when it listened, usually after its confinement. A restart of
  the same build now rewinds the first installation, patches, and repeats the call. A supervisor's first run has no filters yet.
- Filters are not attributed to tasks: a confined task is assumed to have all that the run has installed.

## Replicas

Replicas are patched after their start. With the live fix alone, a service that forbids executable memory before it listens
was never covered, not even after a restart, and each of three benign requests cost a traced run (14 to 75 ms; real
processes, busy machine). Replicas now skip the installation, like `PR_SET_DUMPABLE`; their confinement never
depended on it. The cost: a service that tests its own filter with a forbidden call sees that call run in a replica.

That rule first skipped the checkpoint's own filter too, so restored replicas kept the effects of system calls. The checkpoint
tests caught it. Figures taken from ff691b1 to 2bc58fa include that fault.
