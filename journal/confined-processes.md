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

- A process that may not map code stays unpatched, which is a reported failure, so all input is screened. Its successor is patched
  before it confines itself.
- Filters are not attributed to tasks: a confined task is assumed to have all that the run has installed.
- A replica's filters are not recorded. Patching can kill a confined process there, but never one of the live service.
