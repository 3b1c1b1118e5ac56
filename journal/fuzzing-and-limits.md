# Fuzzing and limits

**Problem.** The parsers had only their authors' property tests. All figures are from real processes on
a shared 32-core machine, at load averages of 11 to 520.

## Fuzzing

`scripts/fuzz` runs libFuzzer with ASan and UBSan on inputs of up to 8 KiB. Each target also checks
invariants of the result, and the mutator edits nested Protobuf fields. Seeds come from our encoders;
those for TOML, client requests and shell scripts, which have no encoder, are handwritten.

| Target | Seconds | Executions |
|---|---|---|
| `alert` | 220 | 3,161,758 |
| `code_block` | 370 | 1,582,200 |
| `config` | 100 | 237,110 |
| `control_request` | 370 | 637,864 |
| `descriptor_message` | 370 | 2,961,751 |
| `event_log` | 370 | 76,841 |
| `exec_call` | 220 | 242,479 |
| `filter` | 220 | 1,112,554 |
| `framing` | 220 | 686,359 |
| `guard_command` | 220 | 935,512 |
| `guard_report` | 220 | 1,446,693 |
| `guard_server` | 370 | 180,291 |
| `inventory` | 220 | 105,455 |
| `link_frames` | 220 | 956,248 |
| `outbreak` | 220 | 517,747 |
| `overlay_message` | 220 | 1,700,426 |
| `overlay_node` | 620 | 305,607 |
| `proxy_header` | 220 | 2,109,662 |
| `roster` | 220 | 674,769 |
| `safe_path` | 620 | 146,198 |
| `self_report` | 370 | 831,544 |
| `supervisor_event` | 220 | 1,334,714 |
| `supervisor_request` | 370 | 2,083,045 |
| `unsigned_roster` | 220 | 721,795 |
| `worker_job` | 1,040 | 20,501 |
| `worker_report` | 220 | 706,534 |

Only runs that ended without a failure are counted. They are short, and ran at idle priority.
`control_request` drives a real agent with a toy service, `guard_server` a guard, and `worker_job` real
replicas, so its sessions also reach the tracer and filter derivation. Not fuzzed: the readers of the
kernel's own text in `/proc`, and the drill's options and records.

## Findings

| Finding | Change |
|---|---|
| Errors about a network printed its control characters (`config`, `guard_command`). | They are escaped. |
| `tocsin report` was killed after 60 s of CPU on 130,000 events that chain filters through shared alerts. A compromised host can write such a log. | A breadth-first search replaces the repeated passes. |
| 60 MB of nested brackets ended `roster sign` with `std::bad_alloc`; 4 MB on the control socket took the agent from 19 to 161 MiB. | `parse_json` checks the depth before it allocates. |
| `roster build` accepted 10,001 sites, which `roster sign` would refuse. | Both check. |
| A worker aborted on a job with an unknown budget level, or without a session (`worker_job`). | It reports an error. |
| toml++ reached `__builtin_unreachable` on a non-ASCII key (`config`). | Our build of it returns false there. |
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
| A roster of 72 MiB | Was refused only by `roster sign`; now `roster build` checks the size |
| An event log of 64 MiB, one host for each line | Report in 271 MiB; see below |
| One more byte, and 640 MiB | Refused in 0.2 s |
| 2,560 silent peer connections; 2,560 control connections | About 256 stay open; the agent serves, within 20 MiB |
| A control request of 4 MiB and one byte | The connection closes; the agent serves |

### Guard, sandbox, tracer, store and peer links

`tests/limits` has these cases. Each fails if resident memory grows beyond its cap or the process uses
a minute of CPU, and `limits_tests --gtest_output=json` records both. No case used over 8 s of CPU,
except the 10,240 links (29 s), of which the test keeps 1,500. The figures for links include the test's peers.

| Input | Result | Growth, MiB |
|---|---|---|
| Guard: frames of 640 KiB; a session of 40,960 frames | Screened and served | 3 |
| 2,560 open sessions of 512 KiB | Served | 304 |
| 20,480 closed sessions | 4 MiB stay in the log | 5 |
| 1,000 clients for a limit of 100 | All served in turn | 0 |
| 256 connections with 128 KiB of one-byte frames, at a closed gate; waiting for screening | Served after the hold; four requests outstanding | 5; 24 |
| 317 MiB of held datagrams; 163,840 in one flow | The excess is dropped and counted | 34; 0 |
| 81,920 UDP flows | All served | 14 |
| Replica: 10 GiB, 5,120 tasks, 40,960 exec calls, 160 MiB of arguments | The replay ends and names the limit | Up to 15 |
| 640 MiB of scratch data, 81,920 files, 100 MiB of replies | Writes fail at the limit; 1 MiB of replies is kept | 3 |
| 2.5 GiB of seed data; 16,384 listed files | Refused | 2 |
| Trace: ten times the instructions, native steps, pages, expressions | The trace ends and names the limit | 3, 39, 43, 981 |
| Store: 640 MiB for a full disk | 63 MiB wait and are saved later; the rest is refused | 65 |
| 100,000 alerts and filters | Reopened and listed | 2 |
| Links: 640 MiB of incomplete frames; 640 MiB that nobody reads | The largest users are closed | 126; 99 |
| A message of 20 MiB; 80 MiB of pings without reading | That link is closed | 18 |
| 10,240 inbound links | 1,024 stay, the oldest among them | 54 |

| Finding | Change |
|---|---|
| A connection of one-byte frames that waited for screening held 450 KiB: 113 MiB for 256. | The guard splits at most 1,024 frames ahead. |
| A replica kept 3,000 MiB in shared pages outside its resident set, under a limit of 1 GiB. | Seccomp stops shared `mmap` and `shmget` calls, and those of a replay count at their full size. Counting start-up mappings too would reject large sparse zones. A control group would be exact, but an agent need not have one. |
| An expression cost three times the documented 80 bytes, and a session at the reduced limit twice its 32 KiB. | Documented. |
| The first version of the cap measured a growth of 0 everywhere: it misparsed a padded field. | It throws on a field that it cannot parse. |

Not tried: the default of 65,536 connections, for which the machine allowed too few descriptors.

### The memory of `tocsin report`

On a log of 64 MiB with 533,489 hosts, three alternating runs took 804 MiB and 4.9 to 6.9 s of CPU
before, and 271 MiB and 2.2 to 3.4 s after. The pages are identical. Most of the memory was a JSON
object for each host, although a page shows 500; rows now become JSON when they are shown or printed.
A log with a new filter and address on every line took 1,241 MiB, and several logs had no bound. The
index now has a limit, and that log is refused in 319 MiB.

## Files that people write

The inventory was rewritten in 47 ways and `tocsin.toml` in 29, as spreadsheets, editors and people
would. None was misread. A port of `17400.0`, as data frames write it, is now accepted, and a missing
column is named. The 22 other rejections already named their cause.

## Version 0.4.0

Real processes, at load averages of 30 to 170.

**Fuzzing.** New targets: `elf_module` (ELF, call frame information and patch planning), `directive`, `sealed_datagram`
and `overlay_reflected_datagram` (directives and fleet queries). `framing` and `exec_call` now also reach input features,
`cmd` scripts and the critical-call check. At 7bc871c all 36 targets ran for 40 s each: 4,715,523 executions and no
failure. That is shallow: the slowest target ran 1,343 inputs, and `elf_module` 5,239. Not fuzzed: the Windows PE reader.

**Threads.** `scripts/test-threads` gave no report at 7bc871c. It includes 600 TLS clients, 16 at a time, of which half
reset during the handshake while certificates are reloaded. OpenSSL is not instrumented.

**ASan and UBSan** gave no report at 7bc871c. The simulator's tests were stopped before half had run; one took 215 s.
One limit test failed: when a gate opened for 256 connections with 128 KiB of one-byte frames, the guard processed them
all in one batch of timers and did not answer its agent for 15 s. Since 441184e a batch yields after 100 ms.

| Input | Result | CPU, s |
|---|---|---|
| Filters for 10,240 functions | 1,024 are patched and each stops its overflow; the others are reported | 0.2 |
| 640 checks; 5,120 bytes of text | Refused | |
| Scripts of 128 KiB with 250 and 2,560 of the service's own programs (the test keeps 32 KiB) | Allowed; refused. Each program costs another pass over the script. | 1.2 |
| 655,360 attackers in distinct subnets | 6 MiB more | 0.4 |
| 5,120 inputs of 640 KiB for the risk model | Within 8 MiB | 0.1 |
| 320,000 tokens; a request of 10 MiB | The newest are translated; 18 MiB more | 1.0 |
| 10,240 repeated tokens | A valid script with 1,024 bindings | 0.04 |

Not tried at ten times: the overlay's new limits, directives, UDP side ports and the screening backlog.
