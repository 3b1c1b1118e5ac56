# Baseline

Tag `baseline` is commit e75619302b06, the first on which the main job ran end to end.

Real processes, on an otherwise idle 32-core AMD EPYC virtual machine. The command was
`tocsin drill --hosts N --seed S --json`: one origin, no hostile share, 100 benign sessions per second.
There are three seeds for each size, not twenty, because a 1,000-host run took over a minute. Every
run protected every honest host and blocked no benign request.

| Hosts | Last host, seeds 1, 2, 3 (ms) | Median (ms) | CPU steal | Start-up | Slowest benign session | Machine memory |
|---|---|---|---|---|---|---|
| 48 | 31.7, 54.1, 30.6 | **32** | 0.0 to 0.2% | 1.3 s | 0.15 to 0.28 s | 0.2 to 0.6 GiB |
| 256 | 86.9, 193.7, 99.5 | **99** | 0.0 to 0.5% | 3.3 s | 0.18 to 0.32 s | 4.2 GiB |
| 1,000 | 855.7, 848.5, 537.7 | **848** | 0.1 to 0.9% | 24 to 31 s | 2.7 to 4.7 s | 16.4 GiB |

Stages on the path to the last host, as medians in milliseconds:

| Hosts | Detection | Alert construction | Flooding and checks | Filter derivation | Save |
|---|---|---|---|---|---|
| 48 | 0.8 | 9.3 | 20.4 | 1.6 | 0.8 |
| 256 | 0.7 | 13.1 | 83.6 | 1.1 | 1.0 |
| 1,000 | 1.0 | 15.0 | 822.6 | 1.3 | 5.8 |

## Observations

- Cost grows faster than the host count: four times the hosts took 8.5 times as long, and so did
  start-up. The CPUs were about 90% busy during the flood.
- On a machine that also ran compilers, the same size took 9.1 s and 14.8 s on a slightly later
  commit. A profile of such a run had 25 to 30% of all samples waiting for the kernel's global
  `tasklist_lock`, below `wait4`, `ptrace` and `ptrace_stop`. Separate machines do not share that lock.

## Comparing with it

- A seed fixes the trigger as well as the topology, and longer triggers cost more, so compare equal seeds.
- At this tag `--loss`, `--scan-load` and the partition faults drop no packets ([drill.md](drill.md)).
  Compare only runs without them.
- At this tag a worker that is idle for 60 s is killed and has to start again on demand.
