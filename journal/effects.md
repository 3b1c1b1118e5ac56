# File writes and library loads

## Problem

A path traversal or the load of an uploaded library never crashes, and correct services make the same calls with names from clients.
`docs/effects.md` has the design.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| How does an attached service stop at a call? | A jump at each `syscall` instruction tests the number and flags. | A seccomp filter cannot be removed and needs `no_new_privs`. A tracepoint cannot fail a call. `PTRACE_SYSCALL` stops at every call. |
| What is the service's data? | A control replay shows where a plain name goes. | A directory in the alert would let a hostile host choose it. Learning alone lets the first exploit teach it. |
| How does the canary reach the call? | It replaces the field in the input. | Replacing the call's argument would skip the service's own check, and prove a correct service vulnerable. |
| What does the filter do? | It fails the call, after the review that critical calls have. | An input filter or screening would refuse uploads that are only read as data. |

## Measurements

All on a shared machine with a load of 130 to 500, on three cores, with the C toy. Each is one run.

| Measure | Kernel path | Proxy |
|---|--:|--:|
| Drill of 10 hosts, last protected host, file write | 169 ms | 121 ms |
| The same, library load | 847 ms | 1,372 ms |
| Variants stopped, of 1,000 for each class | 1,000 | 1,000 |

`TOCSIN_VARIANT_COUNT=1000` repeats the last row in `tests/system/test_effects.py`. At a load above 300, two earlier drills of 6 hosts took 3.8 and 10.9 s.
`benchmarks/effects.py detection` completed only two trials: file writes on the kernel path, at 1,451 and 2,756 requests/s, gave a second host its filter in 100 and 265 ms.
The monitor's overhead is not measured: that run reached its timeout of 70 s.

## Wrong guesses

- One rate-limit key for writes and mappings hid the load of a file that was just written.
- A library that is loaded late changes the build and replaces the worker pool. That lost the monitor's event, and later each open review, whose benign call then failed after 10 s.
- A replica lacks the upload directory if the start never touches it, so `makedirs` and `exists` took other branches.
- A session that holds part of a path need not have caused the write. Three false refusals came from that: a shared file name, a shared prefix, and a replay that joined another client's upload.

## The cost of the tracepoint

The data path's benchmark runs eight loaders side by side, so eight copies of `observe_call` ran at each system call, and attached Redis fell from 89% to 60% of the bare service.
One copy takes `getppid` from 76 to 127 ns for every process of the machine (real process, best of 300 batches). The guess was that the hash look-up for each ancestor cgroup caused that.
An inlined array of marks in front of it gave 128 ns, so it was not kept: the cost is that of the tracepoint itself. Only hooks on the few calls concerned can avoid it.
[effect-monitor-cost.md](effect-monitor-cost.md) shows that this conclusion was wrong for a service's own processes.

## A client fails the service's own write

A review asks whether a recent request has chosen the paused write. A refused `../exports/i` counted for `exports/index.txt`, since a service may append to a name.
Now a request counts only for a write of the same *form*: `..` reaches the kernel in both or in neither, and the live name does not continue the client's word with more letters.
No state of the live service changes either property, so no variant gains by it.

These would close the rest, and each lets variants pass in a service that normalises paths:

| Rule | The variant |
|---|---|
| The replay must write the same name | The live service finds the name taken, and writes `job (1).txt` |
| An answered request is no cause | A harmless request precedes it in the same message, or the service writes after its reply |
| A request whose replay writes nothing is no cause | It needs data that replicas lack |
| The call site must be the proven one | An interpreter has few sites, and a second handler can have the same bug |

So a client that knows a file's name can still fail the service's first write of it. Declaring the directory prevents that.

## A library that is loaded late

It changes the build, and a new build closed its service until the host had caught up. That protected little: the process already ran with the library, and an earlier check had got each library that its replay asked for.
Now the service stays open if it is the same process and its build has only gained code. The host still fetches and checks alerts again. Behind the proxy, input still waits until the agent has the new build.

Leaving late libraries out of the build's identity would avoid the change altogether. It was not tried: stored filters are keyed by that identity, and a library's update must still change it.

The change of the build also dropped the open reviews, whose calls then failed after 10 s. Only one of the three paths that replace the pool had repeated them.
