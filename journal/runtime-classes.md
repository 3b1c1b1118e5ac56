# Class loading and script injection

Nine of the 22 recent worms that were sampled inject a class or a script. None crashes its service, and only a program that it ran could raise an alert.
[docs/runtimes.md](../docs/runtimes.md) describes the result.

## What a violation is

A canary proves that a service is vulnerable, but every benign formula reaches it too once its text is replaced. The hard part is the rule that tells the unmodified exploit
from a benign request, in a replica and in the live service alike.

| Option | Why not |
|---|---|
| Client bytes stay inside one literal | The live process does not know which bytes a client sent, and a formula service evaluates all of them. |
| A stream admits the application's own types | A marker, like many real gadgets, is one of them. |
| Admit what was seen before the alert | An attacker can train it, and it refuses a benign use that is first seen later. |
| Pause and replay, as for critical calls | A JVM replay costs a start. 1,000 variants would stall every new benign class. |
| Watch the effects while the text runs | It misses a function that the text returns, and the first effect has happened by then. |
| **Admit what only computes, and what the service asks for** | Chosen. It needs no history, and one rule serves the three runtimes. |

Its cost is an approximation of purity, read from bytecode or tokens. A benign request that uses the vulnerable call for an effect is indistinguishable from an exploit.

Wrong guesses:

- Python's templates first came from the caller's upper-case globals. A service that keeps clients' rules in `RULES` then put the exploit into its own list of templates.
  They now come from the compiled source file.
- The filter was to record the names that the proof's input lacks, as the service's own. A hostile alert could have added `os.system` in another spelling, so the filter holds only the call.
- The JVM resolves `java.lang.Class` through the loader at the very instruction that calls `Class.forName`. That looked like a lookup by a variable, and refusing it would have broken the call for good.
- The JDK's own lookups of providers filled the list of effects, so only streams and bean decoders count among its callers.
- Each class was first asked which sessions explain a paused file write. Input that looked like a call pulled variants into the review of a benign write, which then failed.
  A review now asks only the effect's own class.

## Where the hooks are

| Runtime | Option | Result |
|---|---|---|
| JVM | A serialisation filter or filter factory | Not built. A stream's own filter replaces the first, older streams lack both, and a service that tests `getObjectInputFilter() == null` would skip its own. Neither sees `Class.forName`. |
| JVM | Retransformation, breakpoints | Not built. The first deoptimises compiled code, and the second needs an agent from the start. |
| JVM | **`RegisterNatives` for lookup and definition** | One mechanism for streams, names and origins. It sees a class before the stream's filter does, so a replica withdraws a violation when that filter throws. |
| Python | An audit hook alone | The event has the code but no namespace, so a supplied function looks like an ambient one. |
| Python | **With a profile function for one frame** | Chosen. A checked `exec` of three names took 70 to 143 µs in all on 3.8 to 3.13, on a loaded machine. |
| Node | The inspector | Not built. It opens a port. |
| Node | **V8's callback, with a prefix that passes a resolver** | Chosen. No V8 header is needed, because only exported functions are called. |

The JVM's attach mechanism was not used: it can be disabled, needs files in the service's mounts, and cannot precede the first input after a restart. One injection serves all three runtimes.
Its calls return to the thread's own `syscall` instruction, because a return to address 0 would look like a crash to the observer.

A replica lacked what a JVM reads late: `java.security`, without which no stream opens, and the classes of a class path directory. Both are now added.

## Measurements

Real processes on three cores of a machine with a load average of 140 to 350, so times are upper bounds.

| | `orders` | `quotes-python` | `quotes-node` |
|---|--:|--:|--:|
| Variants stopped, on each data path | 1,000 of 1,000 | 1,000 of 1,000 | 1,000 of 1,000 |
| Failed benign sessions after them | 0 of 200 | 0 of 200 | 0 of 200 |
| `tocsin drill --hosts 4 --toy`, last host, one run | 946 ms | 551 ms | 765 ms |
| Single triggers detected beside four saturating clients | 3 of 3 | 3 of 3 | 3 of 3 |
| Their time to the second host's filter | 1.2, 5.4, 8.2 s | 0.6, 1.4, 1.6 s | 0.8, 1.2, 2.4 s |

The last two rows are `python3 -m benchmarks.runtimes detection --data-paths proxy`, with the three toys at once. The clients reached only 23 to 770 requests a second.
A JVM's replica cannot be restored, so each replay costs a start, which is the likely reason that it missed 3 s there. The check's overhead (`benchmarks.runtimes overhead`) has not been measured.

## The budgets of a JVM

A peer of the [tester's JVM service](coverage-trial.md) failed each check twice. The CPU times of its runs showed two causes:

| Budget | Limit, ms | Why |
|---|--:|---|
| First | 207 to 280 | 25 ms and eight times the probe. The probe runs none of a request's code, whose first run took 330 to 440 ms. |
| Second | 100 | It runs on a further worker, which replays no probe. So it was lower than the first. |

Each failure also costs a start of the JVM. Now a process with generated code gets twice the CPU time of its start besides, and the primary worker passes its allowance to the others.
A fixed higher budget would make every service's forgeries dearer. Another service's first budget is as before, and its second grows by the eight probes that it was meant to have.
A forgery that keeps a virtual machine causing page faults can now use up to 2 s in each run, within `replay_cpu_limit`. An endless loop still ends at the stall limit.

Real processes, two hosts on four cores at a load average of 190 to 230, kernel path, alternating:

| | Before | After |
|---|---|---|
| From the trigger to the peer's filter, s | 11.7, 11.8, 8.3 | 5.4, 3.4, 3.2 |
| The peer's failed checks | 2, 2, 2 | 0, 0, 0 |
| The peer's successful check, s | 1.3, 1.5, 0.9 | 0.7, 0.5, 1.0 |

At a load average of 60 to 85, one run on each data path fell from 6.9 and 6.5 s to 2.7 and 2.0 s. The two changes were not measured separately.
The toys' checks never exceeded a budget in the drills that were examined, so this does not help their drills: the worm still infects a host in some.

The benign requests that a drill of `barcodes-jvm` had counted as blocked were probably lost to such an infection. In a repetition the marker function ended the service 230 ms after the trigger,
and the drill recorded the infection 110 ms later. The nine requests that failed in between counted as blocked. An infection now counts from its trigger.

## Benign requests with an effect

A formula that calls the service's `save()` is refused after an alert, and can raise it. No rule was found. The toys' exploit calls the service's own marker function, and real ones call its
`delete_order`, so input, stack and effect are of the same kind in both. These were considered, and none was built:

| Rule | Why not |
|---|---|
| Admit the names that clients used before the alert | The exploit itself precedes the alert, and one without an outside effect can do so for days. |
| Admit a function whose effects stay in the data directories | It admits `delete_order`, and any function that a later argument redirects. |
| Raise an alert only for the runtime's own authority, such as `os` | An attacker then uses the service's functions, and hosts get no filter at all. |
| Refuse only the names in the alert | A variant uses another. |

Only the service can tell them apart, by passing the function in the namespace or by casting to the class. Its operator can with `allowed_effects`.
