# On an overloaded host, benign input waited 25 s for a second screener

Found in the hostile drill beside busy processes, whose slowest benign session took 2 to 19 s. Three of ten such runs of 1,000 hosts also counted a crash that no trigger explains.

**Method.** Real processes: `tocsin drill --hosts 125 --sites 8 --hostile 0.3 --variants 250 --deadline 3s` on four cores, each with a busy process, on a machine that also ran builds.
A patched guard logged the stages of each input that waited for over 0.5 s, and each input that skipped.

**Causes.**

1. A shared replica that gave no result for a second counted as stalled. Its input moved to the isolated screeners, and its results, which came moments later, were discarded.
   No isolated screener was running. With all hosts starting one at nice 5, the start took 19 to 25 s.
2. That wait was charged to the budget without an attack, because no hit had been seen. Ten such inputs spend it in 4 s, and then a variant among them passes. That explains the crashes, but
   only a unit test has shown it: no drill of 125 hosts had such a crash, before or after.
3. On 3 of 85 hosts the standby screener was lost. The guard asked for a screener between a new filter and the command that stops the old screeners, and then closed the one that it was given. The next start took 13 s.
4. The screeners had 5% of the CPU, and one step took 150 to 500 ms. The guards' updates every 4 ms had twice as much.

**Fixes.**

1. Input moves only when an isolated screener is ready. A stall starts one.
2. All input that awaits the first isolated screener has the budget of an attack.
3. The guard keeps a request for a screener that the agent has not answered.
4. A service's first screener has the service's nice value, because ordinary clients wait for it. All screeners ask for short time slices. A backlog without new input is updated every 25 ms.

| Seed | Slowest benign session, s (failed sessions): before | With fix 1 | With all |
|---|---|---|---|
| 1268639825 | 20 (4); 20 (30) | 13.5 (0) | 3.6 (0) |
| 795382727 | 20 (1) | | 4.8 (0) |
| 433949119 | 6.5 (0) | | 3.1 (0), with fix 1, the priority and the time slices |

Each figure is one run, and the other load varied. Those sessions include the wait for a service's restart.
Three further seeds, on cores that a test suite shared, had no benign failure and no unexplained crash. Their slowest sessions took 1.9, 3.0 and 10 s, and the last of them missed the deadline with 4.2 s.

**Cost.** Beside a saturated service the first screener gets half of a core instead of a quarter, while input waits for it. First checks still have nine times its weight. The standby starts at that priority too.

**Not built.** A proof in the shared screener would need no second start, but would cost the benign sessions their replica.

**Tests.** `accepts_the_late_result_of_a_shared_replica_until_another_has_started`, `skips_no_input_that_awaits_the_start_of_an_isolated_replica`,
`keeps_a_screener_that_the_agent_starts_after_a_change_of_checks`, `test_first_screener_has_the_priority_of_the_service`.
