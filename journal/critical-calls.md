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
