# One rule for timers

## Problem

Five mechanisms decided when a replay ends: waits for single timers; a real wait of 250 ms for consecutive ones; a search order that skipped that wait and repeated sessions later; a run that ended long sleeps;
and another that also advanced the clock. Only sleeps reached the last two. So a true alert was refuted behind an event loop's timer of 300 ms, a condition variable, a timerfd, a loop of short sleeps or a clock
that is read by a system call, and an exploit behind any long timer had no proof. A socket that opened after a timer was never reached.

## Options

| Option | Result |
|---|---|
| End one fixed `idle_timeout` after all tasks block | Every forgery and every session of a crash search would cost that time, and an exploit that waits longer is refuted. Not built. |
| A virtual clock for every wait | Screening replicas follow live sessions in real time, and the tracer interprets the vDSO itself, so the real waits would have to stay for them. Not built. |
| Real waits for one short timer, and a virtual clock for what is left (chosen) | See below. |

## Decision

When every task is blocked, `VirtualClock` picks the earliest timers, patches the vDSO with the new offset, and ends their calls as a timeout would. Each replay does that for 250 ms, which costs no wait,
so the search order, its protocol fields and the retry behind a greeting are gone. One further replay does it for a day, and the ordinary prover runs under it. That replaces the two special runs and their own challenge logic.
A jump of the clock is a substitute, so such a proof is contained: it gives an execution filter, where the old rule gave only "unverifiable".

Steps double after eight, because a tick of 100 ms would otherwise need 900,000 of them. A thread that catches up on missed intervals still needs its own rule: without it one such job spends the CPU limit before another thread's timer is due.

The same clock opens a late socket. Two earlier attempts delayed the freezing of every replica; this one costs only a replay that names a socket which is absent.
Sessions of the kernel path record no socket, so an unexplained crash is also tried on the port's other sockets. That made the rule for IPv6 sessions unnecessary to change.

## What remains

- Screening keeps its own real wait for final timers, and its own test for recurring sleeps.
- The tracer gets no virtual clock, so a bug behind consecutive timers has only an exact input filter, and a hijack there that does not crash is not found.
- `alarm`, `setitimer` and `timer_create` keep the real time.

## The earlier fixes, one by one

| Attempt | Result |
|---|---|
| Await every new sleep | A thread that sleeps for 60 s hid an injection, and `for (;;) sleep(1)` delayed a peer's filter from 2.5 to 5.6 s. |
| Skip a long sleep, and count that as inconclusive only without a reply | An injection behind a reply and a sleep passed screening. |
| Always count it as inconclusive | With a periodic thread, a patch retired no filter and all requests failed. |
| End each such sleep at once, up to 16 times | A loop that waits for a due time then looked periodic, and its injection passed. |
| Advance the clock too | An hourly `date` looked like an injection, and `sleep(60)` advanced it by 45 days. With a limit of 25 hours, a job of each minute ran 1,500 times and timed half of the requests out; it now runs 63 times. Heartbeat threads at 100 sessions/s raised the worst latency from 0.25 to 4 s. |
| Challenge four occurrences of the program's name (2c346aba) | A request that repeated it passed. Calling that inconclusive (ce9f30f6) reset a benign request with six fields `; date` after 28 s, where 0.4 s had served it. |
| Wake only calls with a known timeout | A thread in `restart_syscall` never woke: the test failed 4 of 36 runs, and then none of 480. |
| Wait 250 ms after each unanswered message | With a tick of 10 ms, a peer's coverage took 8.3 s instead of 0.16 s. |
| Wait only after the last one (f0a27a27) | That case took 0.15 s. With a tick that outlives its connection, coverage took 0.5 s instead of 0.1 s, and a refutation 0.9 s instead of 0.03 s. A busy service's filter took 28 s instead of 1 s. A greeting counted as the reply, which omitted the wait. |
| Wait only for the most likely session of a search | 3 s instead of 49 s behind 100 sessions, but a second pass for the others. |
| Screening awaits timers in every step (f6c8e6ac) | Behind a history of 250 requests with a 50 ms timer, one took 13.3 s instead of 0.08 s. Limited to the first 250 ms of a history, it takes 0.37 s. |
| Retry a check that times out | A patch that sleeps on the old exploit kept its service closed for 75 s. Ending the check at a long sleep missed a patch that loops. |

An ignored signal was suspected of ending a replay early. Four runs with a SIGCHLD during a sleep of 1.2 or 2 s all verified their alert.
