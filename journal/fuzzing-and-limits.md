# Fuzzing and limits

**Problem.** The parsers had only their authors' property tests. All figures are from real processes on
a shared 32-core machine, at load averages of 11 to 240.

## Fuzzing

`scripts/fuzz` runs libFuzzer with ASan and UBSan on inputs of up to 8 KiB. Each target also checks
invariants of the result, and the mutator edits nested Protobuf fields. Seeds come from our encoders;
those for TOML, client requests and shell scripts, which have no encoder, are handwritten.

| Target | Seconds | Executions |
|---|---|---|
| `alert` | 30 | 1,079,392 |
| `config` | 60 | 397,016 |
| `event_log` | 260 | 115,787 |
| `exec_call` | 230 | 237,788 |
| `filter` | 30 | 305,617 |
| `framing` | 230 | 896,068 |
| `guard_command` | 30 | 245,603 |
| `guard_report` | 30 | 568,330 |
| `inventory` | 60 | 40,894 |
| `link_frames` | 30 | 359,843 |
| `outbreak` | 30 | 214,835 |
| `overlay_message` | 30 | 727,499 |
| `overlay_node` | 230 | 162,475 |
| `proxy_header` | 30 | 1,140,229 |
| `roster` | 30 | 138,726 |
| `safe_path` | 230 | 76,531 |
| `supervisor_event` | 30 | 562,642 |
| `unsigned_roster` | 60 | 489,067 |
| `worker_report` | 30 | 407,273 |

Only runs that ended without a failure are counted. They are short, and coverage was still growing
for `safe_path`, `overlay_node` and `event_log`. No run had a sanitizer report. Not fuzzed: control
requests, fleet self-reports, and what the agent sends to a worker or a supervisor.

## Findings

| Finding | Change |
|---|---|
| Errors about a network printed its control characters (`config`, `guard_command`). | They are escaped. |
| `tocsin report` was killed after 60 s of CPU on 130,000 events that chain filters through shared alerts. A compromised host can write such a log. | A breadth-first search replaces the repeated passes. |
| 60 MB of nested brackets ended `roster sign` with `std::bad_alloc`; 4 MB on the control socket took the agent from 19 to 161 MiB. | `parse_json` checks the depth before it allocates. |
| `roster build` accepted 10,001 sites, which `roster sign` would refuse. | Both check. |
| TSan stopped agents at their second thread: it takes `clone(CLONE_VM)` for a fork. | TSan builds call glibc's alias, which is not intercepted. |

Two failures were wrong invariants in the targets: a screening-only filter does not block its example,
and an invalid `listen` address is escaped again on each decoding.

## Threads

The store's 15 tests pass under TSan. So do the 17 system tests of enrolment (with a roster update),
metrics and the main job, with a TSan build of `tocsin` beside ordinary helpers in
`TOCSIN_BINARY_DIRECTORY`. There was no report. Debian's HTTP server library is not instrumented.

## Limits

Caps: 1 GiB of data, and 60 s of CPU for each command. `tests/system/test_limits.py` keeps the quick cases.

| Input | Result |
|---|---|
| Configuration: 256 services, 1 MiB, 20,000 dots; one more of each | Parsed; refused |
| Alert: 4,096 messages in 1 MiB; one more message or byte | Verified; refused |
| Roster: 10,000 sites with names of 253 bytes; one more site or byte | Signed; refused |
| 250,000 hosts | Built in 4.9 s and 362 MiB, signed in 3.4 s |
| 250,001 and 2,500,000 hosts | Refused within 4.8 s and 523 MiB |
| A roster of 72 MiB | Built; refused only by `roster sign` |
| An event log of 64 MiB, one host for each line | Report in 10.8 s and 830 MiB |
| One more byte, and 640 MiB | Refused in 0.2 s |
| 2,560 silent peer connections; 2,560 control connections | About 256 stay open; the agent serves, within 20 MiB |
| A control request of 4 MiB and one byte | The connection closes; the agent serves |

Not tried here: the limits of the guard, the sandbox, the tracer, the store and authenticated peer links.
