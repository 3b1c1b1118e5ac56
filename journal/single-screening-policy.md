# One screening policy

## Problem

Version 0.5.0 decided who waits with a logistic regression, four client classes, six token buckets and five shedding rules, and found the cause
of a hit by searching its round. That had 52 bugs, reset benign clients without proof, and kept 14 to 60% of a service's throughput. The policy
now has two outcomes, wait and pass (`src/screening/policy`, 610 lines), and screening in the guard fell from 3,940 to 3,120 lines.

## The currency of the budget

| Option | Why not |
|---|---|
| A share of CPU time, such as 5% of a core | 100 sessions/s cost up to a core for services that fork, and must be screened whole: the first variant of a flood otherwise restarts the service. A share that admits them costs a saturated service a quarter. It also misses a replica that waits instead of running. |
| A deadline for each input | One slow start of a replica, or a busy host, lets a lone variant pass. |
| Input rate times cost | Screening lowers a closed loop's rate, so the estimate oscillates. |
| Waiting time, summed over inputs | Chosen. By Little's law its rate is the mean backlog: under 1 at light load, and near the number of clients at saturation. |

These three were rejected by reasoning, not built. A bucket that only refills would hold the backlog at its limit, which is a busy core. So an exhausted account
skips for a period and then probes with 100 ms of credit. In steady state the guard then took 0.5% of saturated nginx's core, and screeners were not in the profile.

## Steps, each measured on a loaded machine with one run

| Change | Before | After |
|---|---|---|
| Sessions in progress go first | Six-request variants at 1,000/s: every session advanced one step a turn, none reached its hit, the replica had thousands of threads, and 554 of 600 benign sessions failed | 0 of 600 failed, and all 6,000 variants were blocked |
| A new program goes straight to the verifier, marks a suspect, and yields to first runs | `labels`, other addresses: 257 of 300 failed, 7 live hits | 0 of 300, no live hit |
| Attackers' connection window of 4 instead of 24 in a flood | `tariffs` (16 workers): 87 of 400 failed, on a quiet machine | 0 of 300 |
| A shared replica for the attackers alone | `dispatch` (8 workers): 22 of 300 failed, because variants evicted benign sessions from the replica | 0 of 300 |
| That window on the kernel path, by holding SYNs | `bookings-route`: 59 of 300 failed | 0 of 300 |
| A long answered connection is established at any age | A UDP echo lost about 0.8 s at the start of each overload, because all priorities skipped and each flow was rebuilt from the capture | About 0.3 s |

## Wrong guesses

- **Attackers by address suffice.** With 2,000 skewed sources, many variants of a flood come from addresses that have not yet been caught. A hit now makes its subnet's unknown addresses wait too.
- **An address is known after 32 inputs.** The busiest attacker sent those before its first verdict, which made the flood look like one from the clients' own addresses. It now takes 256.
- **One client that awaits each reply needs no relief.** An MQTT publisher got 15 frames a second from a replica that waited for timers. Established connections now have a mean backlog of 0.5.
- **An attacker's input without a verdict must wait.** Behind a load balancer, one variant then failed every request that only a replica cannot finish. A worm with such input is never marked anyway.
- **A hit in a replica that happens to be unused is a proof.** Such a run does not probe guessed numbers, and blocked a benign length.
- **One load generator is enough.** It was the limit for every fast service, and on loopback it also runs the kernel programs.

## What remains

The sweep on a quiet machine ([results](../docs/screening.md#measurements)) came too late to act on. It shows that screening's own share is small in the steady state,
but that the kernel path keeps a median of 70% on one core in the seconds after an alert. Next: profile the six services that fail at half of their peak, and
separate the worker's and the kernel programs' shares. The later commits that lower the established budget and allow more isolated screeners are not in those figures.

A flood from the clients' own addresses must be screened whole, so it needs capacity. A step of `labels`, which runs a shell, took about 3.5 ms of screener time on the
loaded machine, and the verifier blocked 30 to 100 injections a second. Passing attackers' input to the live check would serve those clients, but that check lets a call of low risk run when
its review is late, as it would be in a flood. A service with a fixed number of workers fails once that many variants await their proof. Version 0.5.0 reset those unproven.

A benign number that repeats one of a reply can still be blocked for a bug without an execution filter: [no fix is safe](guessed-values.md#failed-fixes-up-to-050).

## Figures of the previous policy

`python3 -m benchmarks.protected_load TOY --tls-group X25519`, with the agent and the service on 4 cores of an idle 8-core
machine. Clients that prefer P-384 cost about 1.7 ms more for each handshake. One run each, 3 s a phase, at ff691b1,
which restored checking replicas incompletely:

| Toys | Peak requests/s before | Share kept (target 0.5) | Growth of p99 at a quarter of that peak (target 2) |
|---|---|---|---|
| `freight`; `redis`; `bookings` (JSON API); JVM | 44,209; 33,666; 12,564; 18,941 | 0.62; 0.60; **0.38; 0.49** | **2.1; 2.9; 14; 72** |
| Worst of 31: `sorter` | 44,643 | **0.16** | **1,672** |
| Untuned: `demurrage`; `shipments`; `tachographs` | 16,326; 25,340; 38,824 | **0.27; 0.23; 0.23** | **13; 17; 13** |

Those three untuned toys passed every workload below. [Two others](held-out-services.md#the-second-held-out-set) **did not**.

In single runs of 5 s a phase at 8a964ea, no variant gained control. These tuned toys had no
benign failure or restart:

| Workload | Toys |
|---|---|
| A quarter of the peak, across alerts and a restart | 33 of 33 |
| 100 sessions/s beside 1,000 variants/s from other addresses | 33 of 33 |
| The same from the benign clients' addresses | **23 of 33** |
| 10,000 variants at 1,000/s, 100,000 requests at a quarter of the peak (six slow toys: 10,000) | **31 of 33**; the others at 250/s |

## Failed fixes of the risk learner

The previous policy learned which input looked usual, let that skip screening in an overload, and shed input that it suspected. Its faults had two forms: a variant that skipped, and a benign client that was reset or timed out.

| Attempt | Result |
|---|---|
| A backlog or an outage of replicas permits skipping | Variants that had waited for the gate killed the service, as did each variant while the agent was stopped. |
| Shed untried input, unless its address has also had benign sessions | It still reset 40 to 91 of 500 benign sessions: those whose address had sent a variant first. |
| Over 4,096 held datagrams of a flow are an overload (6e221730) | It stopped the loss of 37,727 of 60,000 datagrams behind a 200 ms flush timer, but any variant among them passed. Undone. Batches of up to 2,048 deliver all, and a variant in one delays its flow by 10 to 17 s. |
| The waits of long sessions add up to an overload (6e221730) | One client with eight slow connections started one, and its variant passed. A threshold of eight times the live reply time still let requests that only screening makes slow do so. |
| A replica's crash without a hit is no exploit, and further ones are an overload | 1 of 150 requests that end a Node.js replica still timed out, and any client could start the skipping. Not kept. |
| Close the shared replica's connections of waiting probable exploits | `spooler` failed 45 to 244 of 400 sessions, against 38 to 194 without. Dropped. |
| Never throttle the isolated replicas | `portal` at 250 variants/s failed 319 and 324, against 287 and 323. Dropped. |

In a flood from the clients' own addresses, 27 of 38 toys had no benign failure at 1,000 variants/s, nine at 250 and `portal` at 100; `permits` gave no result (100 sessions/s for 4 s, one run each, four cores).
Version 0.4.0 passed 30 at 1,000, by skipping and shedding: 78 to 92% of `spooler`'s frames skipped. In 0.5.0 that toy failed 45 of 400 sessions and passed at 500/s. Its patched build needs 3.9 of the four cores at 1,000/s without any agent.
From other addresses, both versions passed all 37.

The large promise check once failed P2, P6 and P8 (seed 9202 at 4b07609, load average 177). Sessions timed out on 24 of 48 hosts, 68 of 605 saves took over 3 s, one took 12.8 s, and a host reopened after 36 s.
An overloaded verifier was the likely cause. Later passes do not show a fix.
