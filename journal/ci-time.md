# The time of CI

## Problem

CI took 49 minutes. It made six builds in sequence, rebuilt two earlier releases in every checkout, and ran clang-tidy on every file.

| Work on 32 cores, nothing cached | CPU minutes |
|---|---|
| The main build | 75 (the sum of Ninja's job times) |
| The Windows libraries and build | 56 |
| clang-tidy, 861 files | About 300, estimated from four files of 8 to 53 s |
| The system tests | 20, in 5.7 minutes with 12 workers |

The tests mostly wait, and the compilers and the analyzer fill the cores.

## Choices

| Option | Result |
|---|---|
| Stages side by side, with secondary builds and linters at idle priority | Chosen, and later divided into [phases](#phases). Secondary builds take turns, because five at once would need more memory than the machine has (estimated). |
| All test suites at once | Each run had an intermittent failure, at a load average of 80 to 200. The sanitizers and Windows now follow the main tests. |
| Relative paths in ccache's keys | Chosen. A second checkout builds in under a minute. |
| Earlier releases built once, in the user's cache directory | Chosen. It saves 2 to 3 minutes for each. |
| clang-tidy results cached by the content of all inputs | Chosen. An unchanged file costs one run of the preprocessor. |
| clang-tidy 22, which skips system headers | Its matchers were 2 to 5 times faster, but the analyzer dominates: 47 s against 53 s for `agent.cpp`. It also adds about 80 checks. Not adopted. |
| Fewer nodes for the analyzer, or lint of changed files only | Rejected, because they find less. |
| Batches of tests for each pytest worker | One worker got most drills, and finished minutes after the others. Tests are now handed out singly, with three drills at once. |

## Phases

One run of unchanged code failed twelve tests. For its first eight minutes everything took about eight times as long as usual: the linters needed 526 s instead of 109 with the same cache,
and a filter of `freight` 11 s. Afterwards the speed was normal. The cause was not found. The same phase from a fresh clone did not repeat it, and the compiler cache had no new entries.
The first guess, that clang-tidy had starved the tests, was wrong: it had checked four files.

| Option | Result |
|---|---|
| Repeat failed tests | Rejected. It would hide real intermittent faults, of which several have been found this way. |
| Longer default timeouts | Rejected. Some tests tell a prompt retry from one after a minute by that timeout. |
| Wait until the machine seems fast | Rejected. It needs a threshold for each machine, and a symptom that was never seen. |
| Builds, linters and simulations first, and then the tests in real time | Chosen. A slow start only lengthens the first phase, and no test shares the cores with a compiler. Each stage also reports its CPU steal. |
| Sanitized builds with `-O2` instead of `-O1` | Chosen. One simulation takes 103 s of CPU time instead of 151. |
| No stack traces for ASan's allocations, and a small quarantine | 134 and 120 s against 138. Not adopted, because reports lose detail. |

With the caches the four phases add up to about 27 minutes (644, 576, 392 and 31 s, from two runs), so the target of 20 is not met. The sanitized simulations need 11,000 s of CPU time, the main tests almost 10 minutes and Windows 6.
Running those side by side would meet it, at the price of the failures above. Without the caches, the compilers and the analyzer alone need over 20 minutes of 32 cores.

Phases do not protect against a later slow period. With 15% CPU steal, one checkpoint test then took 5 s instead of 0.2, and failed because its replica was replaced.

## Strict expected failures

A scenario of a race or an overload can hold by chance, which a strict marker reports as a failure. Repeating it on fewer cores broke the set-up of scenarios that
divide their cores. It is now repeated beside busy processes, and counts as fixed only if it holds five times.

## One stage at a time

Three landings in a row were refused, each for other tests. The sanitizers, the upgrade and Wine still ran side by side, and simulations beside the builds.
Now only builds and linters overlap. Each suite runs alone and after any failure, and the drills and four tests that need free cores have a pass of their own.
`scripts/test-environment.sh` and `tests/conftest.py` fix the umask, `PATH`, the temporary directory and the signal dispositions, each of which had failed tests for some callers.

| Intermittent failure | Cause | Result |
|---|---|---|
| Two SIGTERMs | [Order from process IDs](bug-pid-wraparound-repeats-sigterm.md) | Fixed. With IDs wrapping ten times a second, 0 of 48 runs fail; before, 11 of 12. |
| Four replicas where one fits | A replica was measured only after a probe that could kill it | It is measured before too. With stalls of 120 ms in every second read of a CPU clock, 0 of 6 fail; before, 5 of 10. |
| A session behind many later ones | [A search limited by time](bug-slow-host-abandons-search.md) | Fixed |
| An exact count of runs | A stall makes the pool repeat a job, as it should | The tests count each job's last attempt, traced runs included. With stalls of 40 ms, 0 of 20 fail; before, 8 of 20. |
| An injection behind many sessions | See below | Open |
| A trigger on a busy host | [Only the agent preserves the log](bug-stalled-agent-loses-trigger.md) | Open. That this caused the one failure in CI is a guess. |
| No warning of low fidelity in 60 s, twice at a load average over 100 | Without its back end the toy retries for a second in each request. A shadow replay took 3 to 5 s at a load of 140, and the warning needs more such replays than faithful ones. | It joins the pass for free cores, with the same limit. It took 21 to 23 s in three more runs at that load. |

Two full runs at a load average of 100 to 230 gave these further failures:

| Test | Cause |
|---|---|
| `test_replica_answers_a_real_client_without_the_data`, for memcached and rpcbind | Its search of new files below `/var` found the secret in a checkout in `/var/tmp`. It now skips that directory. |
| The same for Tomcat, and Tomcat's conversion | A JVM's replica took over 60 s to start, probably for lack of CPU. The conversion test now waits 240 s, as the other tests do for a recording. Its two earlier failures in CI left no log. |
| `test_filters_stop_variants_and_no_benign_request[java-kernel]` | A benign write got no reply within 20 s. Not traced: over 30 repetitions passed. |

The tests that were written on that loaded machine then met an idle one, where other races show:

| Test | Cause |
|---|---|
| `holds_no_broadcast_of_a_successor` | [A race in the loader's scan](bug-closed-socket-counts-as-open.md) |
| Four cases that compare a unit's run before and after a change | The filter was saved before systemd had restarted the unit, so they recorded `MainPID=0`. They now wait for the new process. |
| Tomcat's conversion, beside a build and 16 other tests | The replica of `service test` was still scanning its jars after the 30 s of `startup_timeout`. Alone a start takes about 6 s, and the test 54 s. Unchanged. |

**Stalls that are charged to a replica.** `catches_injection_behind_many_sessions_that_mention_the_program` still fails 3 of 3 when every third read of a CPU clock stalls for 120 ms.
The first guess was a slow search. In fact each replay reads that clock so often that the stalls alone exceed `replay_cpu_limit`: the verdict was `unverifiable` in 3 of 3 runs at 1 s, and `verified` in 2 of 2 at 30 s.
Repeating the replay cannot help at that rate, and the kernel reports such time as the replica's own. A count of instructions would be independent of it, but most virtual machines have no such counter.

**Saturation** is still judged from the machine's runnable tasks. `/proc/stat`, `/proc/schedstat` and the pressure files all count idle-priority tasks too, and a scan of every task costs too much with 1,000 agents on a machine.
The run-queue delay of Tocsin's own workers would do, and needs the drills to tune it. No test meets a build any more.
