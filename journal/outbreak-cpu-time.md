# Less CPU time for each host in an outbreak

All figures are from real processes on a 32-core virtual machine whose other cores ran builds and tests, so runs of one commit differ by up to a half.
Versions therefore ran *at the same time*, on two or three cores each with 31 hosts for each core, and changed cores between runs. Counts come from
`perf record -C CORES -e raw_syscalls:sys_enter -e sched:sched_switch`, from the trigger to the last saved filter.

## Problem

At 14498a48 `tocsin drill --hosts 1000` took 528, 517 and 590 ms on idle cores, against 448 to 488 for 0.6.0 and 310 to 340 for 0.5.0.

The profile is flat, as [before](host-critical-path.md#roofline). A better model is the number of wake-ups: with 30 runnable hosts on a core, every wake-up finds cold caches, and costs about 80 us.

| For each host, 186 hosts on 6 cores | 0.5.0: context switches; system calls | After changes 1 to 3 |
|---|---|---|
| Agent; its other threads | 19; 200 and 8; 42 | 36; 228 and 10; 58 |
| Worker | 10; 174 | 34; 262 |
| Replicas and service | 13; 31 | 29; 30 |
| Supervisor or observer | 11; 119 | 12; 233 |
| Guard | 4; 14 | 5; 15 |

## Changes

| | Change | Its own gain |
|---|---|---|
| 1 | An observer lists its holds with batched look-ups. It had walked the map of all services twice, with a system call for each entry, at each update and each second. | From up to twice the number of filtered services to one call for each 256. The old calls took 0.27 ms among 186 hosts, and grew with the fleet. |
| 2 | No proof is pushed over a link that has carried the alert unchecked. Offers over repair links wait for the check's duration, and are not fetched during a first check. | The agent's ms until its filter, two pairs: 7.3 to 6.5, and 9.2 to 6.6. |
| 3 | An unchecked alert takes each link in one direction, and a receiver that does not check it asks for the proof. | Simulation of 100 hosts: 22 messages for each host if proofs are pushed, and 9 to 12 if not. Not timed alone. |
| 4 | Offers over repair links wait twice as long, which is behind most peers' filters. | Eight messages for each host move out of the flood. Not timed alone. |
| 5 | The first sample of a service's sleeps follows the filter's report. | Three files in `/proc` for each thread leave the boosted path. |
| 6 | The first filter of a service without holds needs no list. | One walk over 16,384 buckets: 0.1 ms. |
| 7 | A `command` service's init process keeps its mount table open. It had searched that for aliases after each signal. | Two searches of about 300 `statx` calls for each restart. |
| 8 | A replay does not scan for idleness after the exit stop of a system call. | Queries of the server's socket among forgeries: 26 to 19 for each refutation, one run each. |
| 9 | A link whose output is acknowledged is not asked for `TCP_INFO` again before its next write. | Those calls were 7 to 10% of the agent's time among hostile peers: 250 each second. |

| Last host, ms; the agent's CPU ms | 14498a48 | Changes 1 to 8 | 0.5.0 |
|---|---|---|---|
| 62 hosts on 2 cores, three runs | 466, 482, 477; 6.1, 5.9, 6.3 | 423, 387, 375; 3.9, 3.7, 4.1 | 450, 562, 248 |
| 93 on 3 cores, changes 1 to 3, two runs | | 330, 362; 3.9, 4.0 | 228, 239 |
| The same with 30% hostile and 186 variants, one run | 1,057; 13.6 | 560; 8.4 | |

0.5.0 has no priorities, so other load slows it more. **Where the machine was quiet, it was still a third faster.**
One hostile drill of 186 hosts under `perf` and heavy load took 5.8 s and closed 12 hosts: variants crashed 91 services before their filters, and each became an origin.

### 1,000 hosts

`tocsin drill --hosts 1000 --deadline 3s` at d2244c07, on another 32-core virtual machine that ran nothing else. Each row is one run, and no other version ran alternately. Times are for 50% / 90% / the last host.

| Drill, seed | CPU steal, % | Filter derived, ms | Saved and enforced, ms | CPU ms: agent; worker; replicas | Result |
|---|---|---|---|---|---|
| Plain, 7101 | 0.2 | 238 / 317 / 368 | 277 / 347 / 371 | 4.3; 3.2; 0.9 | Passed |
| Plain, 7103 | 5.2 | 361 / 462 / 547 | 475 / 534 / 553 | 5.3; 4.5; 1.1 | Passed |
| `--sites 8 --hostile 0.3 --variants 2000`, 7102 | 1.0 | 299 / 496 / 916 | 389 / 645 / **2,704** | 11.7; 5.1; 2.9 | **Failed: 4 closures** |

So the quiet run took 30% less than 14498a48, and **still more than 0.5.0**. In the hostile run at least one host needed 1.8 s from its derivation to its enforcement.
Smaller drills show that tail on [hosts whose service has crashed](bug-restart-delays-enforcement.md). The closures are not traced.

## Tried or rejected

| Option | Last host with it / without, ms | Decision |
|---|---|---|
| No unchecked forwarding | 662 / 638, 428 / 425 | No gain: proofs spread fast enough to fill all cores too. |
| No raised priorities | 364 / 341, 485 / 495; three closures | No gain. |
| Default time slices | 491 / 567, 517 / 520, 509 / 494 | No gain. |
| Those, and no pinning of a replay | 341 / 341, 556 / 495 | No gain. |
| No audit, only to measure it | **504 / 638, 383 / 425** | The audit's 16 stops cost 10 to 20%. |

At first a postponed offer was polled every 150 ms. One of 20 simulated seeds then delayed the retry of an inconclusive check, so the end of the check now releases it.

I had guessed that the first four would keep caches warm. The fair scheduler never hands a core from a worker straight to its replica while others wait, because both have used their share.

## What stands in the way

1. **The audit.** Each system call of the first run is two cold round trips, and a forged session makes about 25. The checkpoint's seccomp filter could select the calls that matter,
   but a refusal (`SECCOMP_RET_ERRNO`) outranks `SECCOMP_RET_TRACE`, so refused calls would go unseen. Making `TRACE` or `USER_NOTIF` the default fails open. `SECCOMP_RET_TRAP` is safe, but the tracer and every injection would have
   to hide its signal. Threads that share descriptors would need all stops anyway, so `bookings` and Node would gain nothing. Not built.
2. **The observer** seizes a process that the supervisor already traced: about 2 ms against 1, with 28 opened files against 6. No single read has 0.1 ms.
3. **The lease** wakes an agent about 12 times during a flood, for 3.4 ms each second.
4. Two threads start for the event log and the log, for about 0.5 ms. Writing inline would let a stalled disk close gates.
5. `bookings` makes 1,500 context switches for each host, because each run stops and resumes 65 threads.

Twice the floor allows about 4 ms for each host. Replays and the patch alone take 6.
