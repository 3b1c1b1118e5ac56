# From a received alert to an enforced filter

All figures are from real processes on virtual machines. "Shared" is 250 hosts on 8 cores of a machine at a load average of 100 to 350, where
runs of one commit differ by up to a half. "Idle" is 1,000 hosts on 32 cores that ran nothing else.

## Problem

`tocsin drill --hosts 1000` took 503 ms instead of 0.5.0's 323. With `--sites 8 --hostile 0.3 --variants 2000` it took 10 to 19 s instead of 2.
Such a drill is CPU-bound, so the time to the last host is one host's CPU time, times the hosts per core. Twice `flood_floor` (58 to 77 ms) allows about 4 ms for each host.

## Where the CPU time went

`perf record -C` on the drill's cores, from the trigger on, at 35032918 (shared, one run each; call stacks add about a quarter to the plain drill).

| CPU ms for each honest host | Plain, 454 ms | Hostile with 500 variants, first 3 s of 4.2 | Largest parts in the latter |
|---|---|---|---|
| Agent, main thread | 5.4 | 48 | Overlay and lease |
| Agent, other threads | 0.5 | 18 | Reading dpkg's file lists after the first refutation |
| Worker; its replicas | 3.7; 1.1 | 21; 6.5 | Each verdict had a second, audited replay and a restore |
| Observer | 1.7 | 22 | Scans every 2 ms while a crashed service restarted |
| Launcher | 0.1 | 4.3 | `kill(-1)`, which visits every process of the machine |
| Guard; loader | 0.3; 0.03 | 4.2; 2.7 | Socket lists after each restart |

The hostile drill was a feedback loop. The observer, the guard and the service's thread applied the filter at nice 0, behind every host's checks of forgeries
at nice -10. Variants crashed the service meanwhile, and each restart added work. The priority quota counted elapsed time, so a check that waited for a CPU lost its priority.

## Changes

Rows include the ones above. The changes within a row were not timed apart, except by the profile above, and the third row also has other modules' changes.

| Hostile drill, shared | Last host, ms |
|---|---|
| 35032918 | 4,176, 1,473, 2,442, 2,875, 3,489 |
| The package is looked up on demand; a stopped TCP service is not polled; no `kill(-1)` without a child; a check's first run is its audit; the observer has nice -10 during an update | 1,935, 1,738, 1,195, 1,571 |
| The guard, the supervisor and the patched thread have it too; short time slices; an analysis after a proof has nice 0 | 816; 1,022 without the slices |
| So has a check after a proof; a saturated CPU's quota counts CPU time; faster origins and flooding | 561 |

| Idle, ffb9821b, one run each | Last host, ms | CPU ms for each host: agent; worker; replicas |
|---|---|---|
| Plain | **488** | 6.3; 3.5; 1.0 |
| Hostile with 2,000 variants | 1,363 | 15.2; 5.1; 1.6 |
| The same beside a busy process on each core | 963 | 12.2; 5.4; 1.3 |

None had a closure or a benign failure. **The plain drill has not become faster.** Merging the audit removed a replay and a restore, but its 16 syscall stops
moved into the first run, and with cold caches the stops are most of a replay's cost.

## Roofline

With warm caches a `freight` check takes 1.05 ms for the audited run, 0.49 for the challenge and 0.97 for the trial, and the patch 1.5 to 2.5 ms. The estimated bound for all of that is 0.7 ms
([critical-path.md](critical-path.md#roofline)). The profile is flat: no function has 5%. The agent alone exceeds the budget of 4 ms, so the target needs fewer messages for each host as well as fewer stops.

`bookings` resumes and stops 65 threads in each of four runs (1.3 to 4.5 ms of CPU each, and 2 ms for a restore). A JVM's replica computes 15 to 28 ms in each of five runs, in
cold code. A TLS run costs 13 ms, nearly all in the handshake; the test machine's OpenSSL policy prefers P-384, and replays keep to the system's policy.

## Tried or rejected

| Option | Result |
|---|---|
| Time slices of 0.1 ms for workers and observers | 8 hosts beside a busy process on each core, three pairs: 33, 34, 34 ms against 34, 40, 43 without the privilege for priorities; 31, 30, 24 against 21, 32, 24 with it. |
| The agent raises the observer's priority | `SO_PEERCRED` names the loader for the first connection, so the observer raises its own. |
| A refund of the worker's run queue time | Rejected on paper: a replica's threads can make each other wait. |
| The package look-up at `SCHED_IDLE` | Rejected on paper: such a thread can hold the agent's `mmap_lock`. |
| Holding input from the proof to the enforcement | Not built. In the hostile drills that interval averages about 100 ms, so it could still save crashes. |
| One audited run in place of the trial's | Not built: the trial injects calls, which an audit would have to ignore. |

### Short time slices under CPU overload

250 hosts on 8 cores of a machine that ran nothing else, alternating, at 30993aa4. Its virtual CPUs waited for their host in four of the six rounds, so the comparison is inconclusive, and the slices stay.

| Variant | Plain, ms | Hostile with 500 variants | Seconds of waiting for the host in each round |
|---|---|---|---|
| With the slices | 544, 748, 415 | 834, 792, 470 | 137, 808, 98 |
| Without | 1,585, 330, 369 | 1,824 (**failed**), 445, 434 | 316, 0.2, 0.1 |

In the failed run four hosts had a crash although no trigger preceded their filter; the cause is not traced. In the disturbed rounds the plain drill of 1,000 hosts took 450 ms, and
8 hosts took 25, 29 and 15 ms with `freight`, and 101 and 122 ms with `bookings`. `benchmarks.data_path` gave no result within its 170 s.

## The idle host

One host with ten attached `costlyd` services and no stored alert. PSS and CPU time over 10 s, starting 6 s after it serves; one run each, on a loaded machine.

| | Processes | PSS, MiB | CPU, % of a core |
|---|---|---|---|
| Target | 60 | 64 | 0.2 |
| Three replicas and a standby screener for each service | 153, by count | Not measured | |
| One replica for each small service | 63 | 93 | 0.88 |
| The observer caches its TCP listeners and trims its heap | 63 | 85 | 0.38 |

It serves 0.14 s after a restart. Each service still has an observer, a worker's three processes, an init process and a replica. The worker's first process only waits,
and could become the launcher of sandboxes, which would give 53. That changes the confinement, and was left. Observers have 30 MiB, workers 30 and the agent 16.

## The start

The recording of a build repeated a search of up to 3,072 nearby files for each trial start, and parsed each path of the build for each file. Node looks up every ancestor of its script, so that
search covered unrelated directories: 58 to 70 s on a loaded machine, and now under 14. A walk with relative look-ups replaced the one over the C library's 13,000 files.
1,000 hosts still need 71 s to start (76 before); the rest is not traced.
