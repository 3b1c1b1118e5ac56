# The Windows port

All figures are real processes under Wine 8.0, on a 32-core machine with a load average of 40 to 70.
Nothing ran on Windows.

## Problem

The fleet is Windows and Linux. The overlay, store and verifier logic compile with MinGW, but the
guard needed epoll, helpers needed Unix sockets with descriptor passing, and the engine needed ptrace,
namespaces and `/proc`. Copying modules would have doubled the code.

## Decisions

| Need | Chosen | Rejected, without being built |
|---|---|---|
| Descriptors | `int` holds a handle or socket; only 32 bits are significant | A new handle type in every signature |
| Guard's event loop | One AFD poll request for each socket; transfers re-arm it, which gives edge triggering | `WSAPoll` is linear in connections, and misses failed connects before version 2004 |
| Local sockets | Loopback TCP, paired through a named pipe with an ACL | Pipes cannot be polled; Wine lacks `AF_UNIX` |
| Reaching a confined replica | The worker creates the socket under impersonation | A relay process in each container. It is the fallback if the self-test fails on Windows. |
| Execution filters | Breakpoints, with displaced instructions | Trampolines need unwind data for generated code, which Wine cannot validate |
| Unwinding | 100 lines on `.pdata` from the file | DbgHelp takes over 100 ms to start |
| Screening | The Linux rounds and sessions, on a replica class chosen at compile time | A second screener |
| Confinement in tests | Replace two executables by builds that run in Linux namespaces | A switch in the shipped agent |

The Frame check compares the return address and the callee-saved registers at entry and exit. A
screening replica also restores 4 KiB of stack, and so survives a hit without checks on stores.

## Measurements

Drills of 48 hosts with `--windows 12`, seeds 1 to 5, at aabaaa8. All 20 passed, and blocked no benign request.

| Further options | Last host, median (ms) | Maximum (ms) | Longest benign session (ms) |
|---|---|---|---|
| None | 170 | 541 | 708 |
| `--hostile 0.3` | 209 | 614 | 531 |
| `--windows-origin` | 210 | 607 | 1311 |
| `--windows-origin --hostile 0.3` | 371 | 692 | 802 |

With eight clients and one connection for each request, a threaded fixture served 193 requests/s before
an alert and 92/s with a Frame check on every request and all input screened. One client's variants were
blocked at 7/s, because a confirmation uses a new replica. The first screened request waits 0.5 s or more
for a Wine machine to start. 1,000 variants among 10,000 benign requests took 110 s: all were stopped or
answered, and the service never restarted (`TOCSIN_VARIANT_COUNT=1000`).

## Failures and wrong guesses

- GCC 12.2 converts a path to UTF-8, but constructs one through the C locale. The first test passed
  because it created and opened the same wrong name. `mbrtowc` is now wrapped.
- One drill seed hung on most runs. The first guess, a lock held during a thread scan, was wrong. A trace
  of the wineserver showed that a thread which is suspended while it reports a watchpoint waits for its own
  context. Runs with watchpoints now wait for 20 ms without events or CPU time instead.
- Wine binds a UDP socket to the wildcard address if its address is on no interface, so hosts on
  127.x.y.z collided. The test wineserver gets no interface list.
- Wine's server loops while a poll asks only for a disconnect and data is unread. Two guard tests with
  hundreds of held connections timed out after 76 and 89 s. With both events polled together, all 115 take 56 s.
- Wine's `recv` returns 0 for a reset that a poll has seen, which failed nine guard tests.
- `DisconnectNamedPipe` before the first wait dropped a client that had already connected.
- A killed Wine host held its ports briefly, so an infected one could not restart as hostile.
- A review against Microsoft's documentation found faults that Wine cannot show. The network filter let a
  replica use its own port as a source. The probe's process check failed on opening `NUL`, and so proved nothing.
  A nested job may refuse UI limits. A debugger turns closing an invalid handle into an exception. A service
  could send Ctrl-C to the agent's console. One read-only file made a replica's directory unusable.
  The fixes are as untested as the code that they fix.
- Unexplained: in one partition drill at 717fe1e, a Windows agent saved its filter after the heal and then
  stopped answering status, and its service stayed unreachable. The machine was overloaded, and ran out of
  process IDs two minutes later. The next 27 partition drills, with four Windows hosts each, passed.
- That symptom recurred in 6 of 6 drills on a loaded machine, in which one Windows host received all 200 triggers/s
  behind its closed gate. Its wineserver ran at 100% with 5,400 descriptors, almost all in user code, which fits its
  scan of pending polls. With `max_connection_count = 64` on the drill's Windows hosts, 15 of 15 passed. While the
  wineserver was starved, variants also passed screening and reached the execution filter, probably because a replica
  that is silent for 50 ms counts as finished.
- That stall is probably Wine's. A host with a closed gate received 200 connections/s until it held 4,000, on three
  cores (real processes). The wineserver's CPU time for each 500 rose from 0.35 s to 1.05 s, while the guard
  and the agent each used 0.07 to 0.21 s. Status took 20 ms at most, so the stall itself did not recur. In a program
  without any of Tocsin's code, 2,000 pending polls doubled the time of a transfer on another socket (78 to 148 us);
  as many idle sockets or pending reads did not.

## A restarted host passed variants unscreened

The mixed drill with `crash:windows` sometimes failed its audit. With six drills at once on six to eight busy cores (real processes, Wine),
variants reached the live service in 4 of 30 runs. Logging each skip showed why: the restarted guard had 64 waiting sessions, nearly all
triggers, and its first screener needed over a second for a result. That counted as an overload, so all passed, and those passes made the
attacker's address clean. Wrong guess: that a failed screener start had begun an outage.

Until 64 inputs have passed a replica, that second now starts at the first result. No input then skipped, and no variant reached the
service, in 24 runs. The cost: if the first replica starts slowly, a backlog waits for it.

## Failed fixes up to 0.5.0

All were tested under Wine only.

| Attempt | Result |
|---|---|
| `CreateProcess` fails in a replica | Benign requests gave filters, and exploits behind a checked helper gave none. |
| It succeeds without a process | Three regressions: a checked `ResumeThread` and a read of the helper's pipe hid exploits, and the name of an absent program gave a false alert. |
| A client's part of a name may end before a suffix | A validated `WORD.exe` gave a false alert. |
| The challenge must then make the path absolute, with `/` | A service that refuses a slash ran `Z:\DIRECTORY\NAME-report.exe` without an alert. |
| The lexer of `cmd` skips the options of `start` | It took the window title for the program, and any leading word with a slash for an option, so `x&"/dir/program.exe"` ran. |
| Thirteen listed system calls are waits | A thread in a pipe call kept replicas from becoming ready, or cost each request 6 s. |
| Read a polling thread's interval from its timed wait | It missed waitable timers and `select`. Reading those missed absolute due times, in 4 of 4 runs. |
| Move each socket of a port to one loopback address | A second bind failed: for the first port, then for further ports (85cfa09), and then for IPv6. |
| Routes only for the first port, and then only for moved sockets | Clients reached a loopback-only socket, and replays the wrong one. Keeping a route for every socket (8f4a000d) sent IPv4 clients to a closed port probe. |

- One variant of about 180 passed screening beside ten subscribers. A reused thread ID was suspected, and that fault was real: with forced reuse, a variant passed in 3 of 3 runs, and in none after the fix. But Wine reused no ID in 4,800 threads,
  and the case did not recur in 767 variants, so it is unexplained.
- The test of a polling worker failed 1 of 20 overloaded runs, and was itself wrong. Screening awaits the worker only after a variant has passed, and the first can be blocked by chance.
