# How an alert is checked, and what it costs

Every host checks every alert, real or forged, so the check's CPU time multiplies by the fleet. All
figures are from real processes on a shared 32-core virtual machine with a load average of 20 to 250.
They were not taken alternately on a quiet machine; differences under about 30% are noise.
`verifier-benchmark` gives the latencies: the first job of a warm worker, as seen from the agent.

## Order of runs

| Order | Replicas for a real alert | For a forged one |
|---|---|---|
| Native challenge, native unmodified input, trace for the filter | 3 | 2, since only a trace rules out an encoded hijack that does not crash |
| Trace of the unmodified input, native challenge (chosen) | 2 | 1 |

The first was rejected on this count and not built. The second also knows the decoding before it makes
the challenge. Without a tracer, the unmodified input runs natively first.

A breakpoint at the claimed address was planned, to prove non-crashing hijacks without a trace. It is
unsound: a benign request can contain its own real return address, and reach it by returning normally.

## Challenges

Nothing is inverted. For each controlling byte the solver tries 256 values, keeps those that satisfy
the path conditions, and picks one; re-evaluating only the dependent nodes makes that about 0.15 ms.
Soak runs (`verifier-benchmark soak`) refuted 0 of 65,000 honest alerts over 11 toy configurations.
Three more soak runs and a few other jobs hit the harness's 30 s timeout at load averages of 200 to
850. One cause, a per-user limit on descriptors in flight, was fixed in the sandbox; that it was the
only one is not shown.

What failed first:

| Fault | Fix |
|---|---|
| A conditional move made each code byte depend on all earlier input: a check took 185 ms and 3 to 5 runs. | Follow only the operands that produced the value: 6 ms, 2 runs. |
| A token that arrived in an ordinary argument counted as proof. | It must arrive as a program name. |
| `base + 32 * index` with a 16-bit index counted as a hijack. | Judge by stride and reach, not by the number of bits. |
| Injected code entered by fall-through was refuted, because the trap was not at the last branch target. | The trace, not the address, identifies the code. |
| A program name repeated in an argument could not be varied. | Copies of a challenged byte vary with it. |

## Latency

Medians in milliseconds. The targets are 2 for a check, which is **missed**, and 10 for derivation.

| Toy | Check | Derivation | Forged alert | Analysis at the origin |
|---|---|---|---|---|
| freightd, epoll | 3.4 | 0.2 | 4.1 | 3.9 |
| freightd, threaded | 5.4 | 0.2 | 4.8 | 6.8 |
| freightd, five messages | 11.7 | 0.3 | 4.6 | 16.2 |
| trackingd, percent-encoded | 10.2 | 1.4 | 6.0 | 16.5 |
| telemetryd, code (earlier run) | 6.4 | 3.9 | | 15.3 |
| spoolerd, command word (earlier run) | 16.2 | 0.8 | | 16.3 |

A forged alert runs on to the end of the session, so it takes about as long as a real one, with one
replica fewer to replace.

The floor for freightd is two loopback requests, about ten ptrace stops and 3,000 interpreted
instructions: an estimated 1 ms. In a 250-host drill the worker and its replicas used 4.6 ms for each
host, in a flat profile: `/proc` reads 0.5, tracee memory 0.3, interpretation 0.35, allocation 0.3,
block lookup 0.2, ptrace 0.2, the replicas 0.4. Not tried: caching the initial memory map for each
pool. A faster block index gained nothing ([scale.md](scale.md)). Postponing the replicas' exit would save about 4%, but lets their
threads outlive the CPU limit.

## Inputs that hang

| First attempt's budget | Time for a forged alert that loops |
|---|---|
| 300,000 instructions | 340 ms: the loop computed on input, at about 1 us for each expression node |
| Also 6,000 + 40 nodes for each input byte, up to 80,000 | 7 ms |

The toys' variants need about 30 nodes for each byte, and 74,000 at most.

## A host with no free core

`drill --hosts 250 --hostile 0.3 --variants 500` on 8 cores; CPU is for each honest host, from the
first crash to the last filter. One run each, and the four changes were not measured separately.

| Version | Last host | Worker and replica CPU | Extra workers |
|---|---|---|---|
| Slow checks retried at once; eager replenishment (seed 1) | 3.6 s | 69 ms | 13 |
| Slow checks deferred, replicas on demand, slower idle scans (seed 1) | 3.1 s | 58 ms | 0 |
| The same (seed 2) | 7.3 s | 142 ms | 91 |

The fourth change followed seed 2: the wait before an extra worker rose from 2 s to 10 s. The rest is
the number of forged checks, up to 20 on one host at about 7 ms each with the replica's start.

Refuting an alert without a run, because it follows the path of an earlier refuted one, was rejected:
it would beat the drill's forger, but a forger that varies the path avoids it.

## A true alert that exceeded its work limit

In a saturated 1,000-host drill, 11 of 699 hosts found a true five-message alert inconclusive. The work
limit was meant to exclude time spent waiting for a CPU, but it counted all wall time between two scans
that found the service blocked, including the scans before and after a message. It now counts only
waits that the idle policy requires, each capped at the interval that the worker asked for.

Replicas are no longer started on demand on a saturated host: forgeries emptied the pool, and the true
alert then paid for two starts. [check-cost.md](check-cost.md) has the later work on CPU time.
