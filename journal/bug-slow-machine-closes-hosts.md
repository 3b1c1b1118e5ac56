# Saturated cores closed connected hosts

- **Found by:** [twenty hostile drills](where-the-time-goes.md#twenty-hostile-drills) of 1,000 hosts, of which nine closed gates, and the runs on real machines.
- **Method:** 155 hosts on 5 cores closed none in five runs. So I logged each tick's delay, remaining lease, CPU time and run queue time, and sampled the main threads' kernel stacks.

| Finding | Change |
|---|---|
| The event loop waited for a killed worker or screener to exit, for three samples of 110 ms in a row. That process needs a core, at a nice value up to 20 above the agent's | `HelperProcess` reaps it from a timer |
| Among 1,000 hosts the tenth percentile of the remaining lease was 1.9 s, because a host skips polls above 2.1 s. The guard's copy lagged by up to 0.5 s more. Single stalls reached 975 ms while 90% of the ticks were under 12 ms late | For a minute after any check, a host polls and extends in every tick |
| A late host reads its parent's answer only in its next run, so each hop of the tree cost two runs | It subscribes to the list, forwards heartbeats at once, and extends its lease in the same run |

That the first finding caused the drills' closures is inferred, not shown: they came when workers and screeners end, and the drills were not repeated with that change alone.

Simulation of the third change, one seed. Every selected agent waits a uniform random time between runs, and 30% are hostile. Each cell has the closures of a fleet of 500 whose
agents all wait up to 1 s, and of one site of 160 that waits up to 1.3 s.

| Change by itself | Closures |
|---|---|
| None | 49; 37 |
| Forward at once | 38; 32 |
| Subscribe | 6; 22 |
| Extend in the same run | 51; 29 |
| Give a silent parent a second tick | 60; 45. Dropped |
| The three that were kept | 6; 3, with 3 and 12% fewer datagrams |

With real processes, the first and third changes passed three of three drills of 1,000 hosts beside 32 busy loops. The smallest remaining lease was 685 ms.

**Still open.** If every agent of the fleet waits up to 1.3 s, two thirds of the honest hosts close: a heartbeat needs about six runs to cross it. No protocol helps an agent that
does not run for 2.9 s, because its guard cannot tell that from a cut. Most of those drills' stalls over 600 ms were neither CPU time nor run queue time, and hit many hosts at once.
The trace's own synchronous writes may have caused them.

- **Tests:** `SlowMachine` in `tests/sim/slow_machine_test.cpp`, and `tests/platform/linux/helper_process_test.cpp`.
- **Cost:** For a minute after a check, about two more polls and two more messages to the guard per host and second.
