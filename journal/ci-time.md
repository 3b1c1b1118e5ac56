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
| Stages side by side, with secondary builds and linters at idle priority | Chosen. Secondary builds take turns, because five at once would need more memory than the machine has (estimated). |
| All test suites at once | Each run had an intermittent failure, at a load average of 80 to 200. The sanitizers and Windows now follow the main tests. |
| Relative paths in ccache's keys | Chosen. A second checkout builds in under a minute. |
| Earlier releases built once, in the user's cache directory | Chosen. It saves 2 to 3 minutes for each. |
| clang-tidy results cached by the content of all inputs | Chosen. An unchanged file costs one run of the preprocessor. |
| clang-tidy 22, which skips system headers | Its matchers were 2 to 5 times faster, but the analyzer dominates: 47 s against 53 s for `agent.cpp`. It also adds about 80 checks. Not adopted. |
| Fewer nodes for the analyzer, or lint of changed files only | Rejected, because they find less. |
| Batches of tests for each pytest worker | One worker got most drills, and finished minutes after the others. Tests are now handed out singly, with three drills at once. |

With the caches, the main tests take about 10 minutes, the sanitized unit tests over 10 and the known bugs 3, so the target of 20 minutes is not met. The sanitized
simulations dominate: the longest takes 387 s on loaded cores. Without the caches, the compilers and the analyzer alone need about 20 minutes of 32 cores, so a first run on a new machine takes longer.

## Strict expected failures

A scenario of a race or an overload can hold by chance, which a strict marker reports as a failure. Repeating it on fewer cores broke the set-up of scenarios that
divide their cores. It is now repeated beside busy processes, and counts as fixed only if it holds five times.
