# Critical calls: replay instead of strings

## Problem

Version 0.5.0 allowed an `execve` if each program name was among the service's constants, configuration or data files. That guess was wrong both ways:

- Rust's literals have no terminator, so a Rust service failed 53 of 53 benign requests after one alert.
- Go, musl and the JVM had no check, so all input went to the verifier: 8, 64 and 6 requests/s instead of 363, 321 and 181.
- A bug that overwrote `echo dock` with `echo other` passed, because `echo` is a constant.
- A program from a changing database was refused.

Each earlier fix had added a rule, and the next fault came from that rule:

| Fix | What it broke or missed |
|---|---|
| Any prefix among the literals or the environment confines a name | `//usr/bin/NAME` and programs under `TMPDIR` ran |
| A prefix must be a whole constant | Programs beside the executable were refused, because services call `dirname` |
| Trust the directory of each known path | A program ran from an upload directory |
| Follow paths in the environment to data files | `PYTEST_CURRENT_TEST` allowed the programs that a test names |
| Search data files at each hit | 22 to 135 of 400 sessions timed out in a flood, until replicas cached the result |
| Accept names in binary files older than the alert | A database that changes was still refused |

## Options

| Option | Assessment |
|---|---|
| Allow the programs that ran before the alert | Not built. The exploit also ran before the alert at its origin, a rare program is refused, and `echo other` passes. It survives only as the tie-breaker for calls that no replay explains. |
| Search recent input for the program's name | Not built. `PING host` runs `ping`, and quoting hides a name. It survives as the ranking of sessions. |
| Overwrite the name in a replica's memory, and see whether the call follows | Not built. It would show the service's authorship in any encoding, but classes load lazily and compilers split strings into immediates. |
| **Pause an unknown call, and replay recent sessions** | Chosen. It is the verifier's own question, and needs no knowledge of the language. |

## What a review clears

Exact calls alone would pause every request whose argument differs. Program lists alone pass `echo other`. So the proof's profile separates the calls that
the bug can produce, which stay exact unless a replay shows that the service varies a part, from all others.

Wrong guesses, each found by a test:

- *A word that differs between the live call and a replica's is generated, if the lengths agree.* `echo duck` from outside the log then taught the pattern `echo *`.
  The word must now be a number or differ between two replays. Requiring equal lengths also refused a hexadecimal timestamp.
- *Names come in the order of the text.* The lexer lists a substitution before its command, so `echo $(x)` looked like a script that starts with `x`, and ran on Node and the JVM.
  The tracer had hidden that in the other languages.
- *The proven first command identifies the bug's calls.* One function can build several. A script that adds programs to any cleared one now has a high risk too.
- *Only programs matter.* `x > FILE` writes a file without one, so redirections are part of a call's signature.
- *An injection keeps the first command.* `echo () { x; }` turns it into a function name. That variant had a low risk, and ran when a loaded host's review exceeded 2 s.
- *Every name has a letter to change.* `/??/?` has none.
- *Replicas need no shell, because they skip it.* Go's `exec.Command("sh")` looks it up first, and gave no alert.

## Costs

- **Traces.** The first version traced each reviewed call, and screening each new program list. On Node each took 3 to 8 s, and the service fell to 1 request/s.
  Such traces now stop at 300,000 instructions unless the alert itself needed one. The slowest request fell from 13.3 s to 0.8 s.
- **Priority.** At the background priority of other screening jobs, the first request after an alert waited 0.7 to 1.5 s on a busy host; at the normal one, 0.05 s. The table below precedes this fix.
- **Floods.** Screening sheds input that fails alone in a replica, and replicas no longer have the check. Beside 1,000 variants/s from other addresses,
  87 and 154 of 300 benign sessions of `spooler` timed out, against none with 0.5.0. Shedding every new program list in a flood reset 41 benign sessions,
  probably because each new filter had emptied the permitted lists. Now those stay, and a new list counts as a failure only in a probable exploit: 0 and 0 timeouts.
  From the clients' own addresses 55 and 48 time out, and 2 to 57 with 0.5.0.

## Measurements

`python3 -m benchmarks.critical_calls --seconds 2`: real processes, two agents and two closed-loop clients on four cores of a machine with a load average
of 40 to 150. They are single runs, and the same build varied by a factor of three between them. No variant ran and no benign request failed with the new check.

| Toy | Filter on the peer, ms | Slowest first request, ms | Requests/s before the alert, and 2 to 4 s after | The same with 0.5.0 |
|---|--:|--:|--:|--:|
| C | 76 | 809 | 327, 218 | 293, 220 |
| C, musl | 45 | 481 | 300, 220 | 321, 64 |
| C++ | 49 | 425 | 284, 202 | |
| Rust | 51 | 1,091 | 237, 160 | 258, all failed |
| Go | 75 | 1,976 | 336, 227 | 363, 8 |
| Python | 96 | 1,029 | 264, 175 | 279, 127 |
| Java, at load 40; at load 118 | 796; 1,778 | 1,333; 3,687 | 213, 236; 177, 2 | 181, 6 |
| Node, at a lower load; at load 118 | 305; 386 | 794; 3,146 | 343, 81; 141, 26 | |

At the higher load, Java and Node were probably still in their first reviews. The lasting loss equals that of 0.5.0 in C, so it is
attributed to screening, which runs each request in a replica first; that was not measured separately. A failed `execve` costs no restart, so a service whose only bugs are
critical calls could skip screening until a variant arrives.

## Compressed names

A review cleared a call whose added program it could not find in the input, so a variant with a zlib label ran. Inflating the input would cover one format, and chunking defeats it. Searching the replica's memory finds every short name by chance.
A call of high risk now fails if the build names its first program but not the added one, and the call disappears once the input's high-entropy bytes are overwritten. The first condition shows that the search works for this build, which it
does not in a JAR file. The last keeps plain requests of a service that composes names. The C library is left out of the search, because it exports `basename`, `sync` and `nice`.

## A periodic job hid an injection

A service whose bug runs a whole command gave no alert beside a periodic job, in about 40% of the attempts. The first guess was load, because the test had failed only on busy cores. Load only delayed the trigger:
with a pause of 2 s before it, 6 of 6 attempts missed on idle cores. A warm replica is frozen while its clock runs, so the job was overdue, and ran before the request. Its skipped helper had captured output,
so the proof counted as dependent on it, and a dependent proof of a whole command is no proof.

| Option | Assessment |
|---|---|
| Ignore the helpers of other threads | Not built. A pool can log in on one thread and run the command on another, and an event loop has one thread. |
| Let overdue jobs run before the input, and ignore their helpers | Not built. A job that fetches a token would leave an empty one, and a forged alert would verify. |
| Let the job's helper hang | Not built. Python's `vfork` can hold the interpreter lock. |
| Set the replica's clock back | Not built. The kernel's absolute deadlines would all have passed. |
| **Repeat the proof in a new replica, with its pending sleeps deferred** | Chosen. That is a state which the real service has too. It costs one start, and only for a proof that would otherwise depend on a helper. |

The first version created an additional sandbox for that replica, outside the memory budget. With it, a peer of the Node toy once had no verdict after 60 s, on an overloaded machine where single starts took up to 13 s.
The cause was not traced, and about 1,300 further checks did not repeat it. The pool now discards its warm replicas instead, and starts one in the usual way.

The new replica covers event loops, unless the request takes longer than the period. A proof that ends in a crash is not repeated, so an overdue job can still contain it needlessly.

## Slow reviews

On a machine that was about eight times slower than usual, a benign call of high risk failed, because its review outlasted the gate's 10 s. That timeout served two purposes: it bounded a review, and it detected an absent agent.

| Option | Assessment |
|---|---|
| A longer timeout | Not built. Without the agent, each uncleared call would hold its thread for that long. |
| A limit on the review's CPU time | Not built. The gate is in another process, and a queued review uses none. |
| **The agent reports a pending review every 2 s, which restarts the timeout, for up to 2 minutes** | Chosen. With the workers stopped for 12 s, a benign call failed before and runs now. A review under 2 s sends nothing. |

At first only calls that fail after their timeout waited longer. Beside six busy loops on each core, a variant that used the periodic job's program then ran, so familiar calls wait too, with a report every 0.4 s.
Calls of low risk and familiar effects keep their 2 s, because a longer pause would delay benign requests and starts in every flood.

## Failed fixes of the call policy up to 0.5.0

| Attempt | Result |
|---|---|
| Judge only what precedes the client's bytes | A validated `WORD-report` gave a false alert. |
| Any prefix and suffix confine the name | `"/%s.sh"` ran a script in any directory. |
| A challenge must make a relative path absolute | That left a name of one byte without random bits. |
| Literals come from the functions on the stack and their callees | The service's own pipeline was refused in every request. |
| Try a new check on the sender's input | An alert that named one of the service's own programs left the bug without a check. |
| Stop sending new programs to the verifier once every bug has a check | A variant ran through a second caller, and another chose the service's own shell. |
| One grammar for all shells | `command -v`, arrays and a helper named `time` gave false alerts, and `[[` hid an injection. |
| Answer the first failed lookup of a client's path as if it existed | `realpath` of an output file took that one answer, and hid the program. |
