# Reopening, the WAN ceiling and busy CPUs

Figures are simulated unless they say otherwise.

## Problem

Opening used waits of 2, 4 and 30 s, chosen by fractions of the committee. Liars that listed alerts got the 30 s, invented
digests cost 3.35 s, and a true alert that took over 30 s was missed. A starting site exceeded 1 Mbit/s.

## Opening

Two cases look alike. After an outage of every site, 70% of the witnesses agree with the host and 30% lie. When a third returns, it and
the hostile hosts (63%) agree with the host, and 37% hold a true alert. Up to 128 hosts, counting separates them exactly. Above that,
the counts are 90 and 81 of 128, each with a deviation of about 5.

| Option | Result |
|---|---|
| A threshold of two thirds | Calculated: wrong in about 15 to 20% of the draws, in both directions |
| A wait in proportion to the declared size | Rejected on paper: a liar declares 1 MB and then sends nothing |
| Ask 2,048 or more hosts while the wait lasts | Not built. It separates the cases by over 3 deviations each way, and needs 6 s or more of a site's request budget. It would shorten the 8 minutes |
| Alert chunks as index nodes, fetched from all holders | Not built: each start would have to hash every stored alert |
| Counts that are safe at 1e-6, and otherwise a wait while transfers advance (ccec991) | Chosen. Invented digests: 2.35 s. Listed and withheld: 4.4 s. A 300 kB alert took up to 125 s, and no host of 200 seeds opened without it |

An honest holder defers large uploads, so a deferral has to count as progress. A liar that keeps deferring therefore gains more than
before: 8 minutes instead of 30 s (by reading; no simulated attacker does it). Hostile hosts of the site can do the same with false
progress notices. I chose P4 again. A hostile request flood can delay even an index, so a statement reports that backlog, and
digests that agree count as listed.

## Ceiling

The old test averaged over 5 s. It now uses every second.

| Finding | Change | Result |
|---|---|---|
| Rounds of up to 192 requests, and witnesses' bursts of 1 to 2 s | Rounds of 32 at 320 per second, bursts under 0.5 s, half the announcements (7d1a64f) | 0.96 Mbit/s at 40,000 hosts |
| Heals then took 2.3 s instead of 1.7 | Twice the requests to cells that serve; the grace period starts at contact | 1.65 s (12 seeds); not measured apart |
| Short turns bunched the boost requests: 1.16 Mbit/s | They share a round's budget | 0.80 |
| 59 tiny sites sent a large one 1.48 Mbit/s after opening | Boost requests are thinned by the number of relays | Under 0.85 after the first second |
| After a roster change, every host of a cell with substitutes acted as one: 2.8 Mbit/s | Only previous relays do (a31c15b) | 0.77 |
| Hosts closed just after opening on a bare quorum | Statements stay urgent until there are a quarter more | Slowest of 96 starts: 14 s to 9 s, with a small change of the bundle rate |

Halving an overloaded cell's bundles again, to make room for statements, caused closures and was reverted.

## Scattered thirds

A quorum of 62 would close a scattered third of 300 hosts, but by calculation also the main side, in most draws, when a third of the
sites is cut off and hostile hosts are silent. Requiring half of each large cell (8b8a724) separates those cases. It does nothing for
sites with two witnesses.

## Busy CPUs

Real processes on reserved cores, one run each.

| Finding | Change | Result |
|---|---|---|
| 200 agents on 6 cores with 60 busy loops per core: over 100 forwarded heartbeats per host and second, and 217 ms of lease left | A late agent forwards to a quarter of the relays, polls 16 hosts instead of 48, and renews every tick (0d3a313) | About 25, and 1,028 ms; not measured apart |
| The event loop waited up to 467 ms in `vfork` at 63 hosts per core | Workers and screeners start without that wait (de2722e) | Not measured |

At 95 hosts per core, before that last change, agents ran 2.5 s late and closed. About 20 were still closed 50 s later on the saturated
cores; the cause was not found.

A later run of 190 hosts on 2 cores (once) left 21 gates closed for 26 to 33 s, all for lack of a quorum, while others
reopened. With the affinity widened to 6 cores, all 21 opened within 2.1 s, so no state was stuck.

## Alert keys

They have 128 bits. Reducing all leaves from 64 to 56 entries added a level to 1% of the catch-ups with 10,000 alerts, so only
leaves that list alerts are smaller.

## Hostile requests

With fewer idle heartbeats, 26 of 200 seeds exceeded the 0.25 Mbit/s that liars and forgers may add.
A small alert is now sent to one requester at most every 1.5 s, which saved 3 kB/s on one seed; 1 of 12 of those seeds still fails.
Skipping most repairs of others' relayed alerts made no clear difference and was dropped.

Counting the large site's sent bytes by datagram type showed why: fewer repairs left the spreader's repetitions of forgeries.
Seed 20082, cumulative, with 49.3 kB/s idle and a limit of 80.5 (8ee6d9a):

| Change | kB/s |
|---|---|
| None | 83.7 |
| After 8 relayed alerts, repair skips unknown builds; repeated requests back off | 79.1 |
| The first records of such a flood lose their later rounds | 75.2 |
| Credit for a single chunk expires after 5 s | Not measured apart |

I had guessed that the witnesses' reply budget supplied the repeated true alerts. Claim replies were only half of them.

## Stalled forgeries

The behaviour `stall-alert` lists an alert and then defers it or trickles chunks. After an outage of every site, 50 such hosts of 300
held the fleet closed for 482 s on one of two seeds.

| Option | Result |
|---|---|
| A shorter limit, a minimum rate, or a separate limit for deferrals | Rejected. A returning third needed 121 to 190 s for a true 1 MB alert at 15% loss (6 seeds), and a liar can imitate that transfer |
| A limit that grows with the number of pending witnesses | Rejected on paper: it weakens P4 and gains little against 30% |
| Every host polls a large sample | Rejected on paper: over 100 MB for a 700-host site |
| Only witnesses poll, and the others follow the serving ones (0d33e44) | Chosen. With 30% liars, 61 to 68 s for 300 hosts (8 seeds), and 90 to 100 s for 4,800 in 60 sites (1 seed) |

A host of another build need not hold a large alert, so it does not count as agreeing. That keeps P4, and leaves mixed fleets with
the 8 minutes. By calculation, so does a fleet of thousands with few sites, where many witnesses share one link. Signed replies,
shared within a site, would fix that case.

| Finding | Change | Busiest second, Mbit/s |
|---|---|---|
| Asking every closed witness again after 10 s made a burst: 1.04 Mbit/s | An interval of 10 to 23 s for each witness | 0.93 at most (8 seeds) |
| With 4,800 hosts, 1.15 Mbit/s: each trickled chunk caused up to ten requests | A chunk of an alert above the requested size is ignored (8318889) | 0.98 (1 seed) |

## Seeds 30000 to 30199

At 8318889, 7 of the 20,815 runs of all simulator tests failed. Neither failure is fixed.

| Test | Seeds | Failure |
|---|---|---|
| `fleet_reopens_without_its_witnesses` | 30001, 30024, 30034, 30095, 30137, 30158 | Up to 1.063 Mbit/s after the roster change; the median seed peaks at 0.85. Before 0d33e44 these six peaked at 0.81 to 0.98. Whether it raised the failure rate is unknown |
| `catch_up_cost_follows_the_difference` | 30021 | Served after 1.01 s, against a limit of 1 s. It also fails before 0d33e44 |

## Seeds from 41000

At 13b91f18. No other simulator test and no thin-WAN drill was run with these seeds.

| Test | Seeds | Result |
|---|---|---|
| `sudden_loss_queueing_and_hostility_close_no_gate` | 200 | No closure |
| `alert_arrives_at_half_loss_behind_full_queues` | 200 | No closure |
| `fleet_reopens_without_its_witnesses` | 3, and 30001 | Passed; 30001 peaks at 0.79 Mbit/s after the roster change |

The ceiling is still exceeded. In a trace of seed 30001, the first site received 1.07 Mbit/s in one second of the first election,
which the test does not measure. `EpochVotes` were 80 of the 134 kB. See [elections](committee-handover.md#elections).

## Thin-WAN drills

At 492b37f1: 100 real hosts on 6 cores, seeds 1 to 3. **No connected host closed in any of the 15 runs.** The first 12 ran beside
low-priority simulations and builds.

| Scenario | Passed | Last connected host, ms | Peak before the release, Mbit/s |
|---|---|---|---|
| `thin-wan` | 3 of 3 | 857 | 0.94 |
| `half-loss` | 3 of 3 | 686 | 0.99 |
| `hostile-site` | 3 of 3 | 374 | 1.002 |
| `thin-wan-partition` | 0 of 3 | 345 | 1.02 |
| The same, without the simulations | 0 of 3 | 383 | 1.04 |

- The returning site recovered in 3.7 to 3.9 s, against a target of 3 s. Version 0.4.0 took at most 1.9 s on these seeds. That matches the
  known delay by liars (`test_site_serves_within_three_seconds_of_a_heal_among_liars`).
- In the first partition run of seed 3, the worm infected a connected host 213 ms after the first trigger. The rest of its site was
  protected by 253 ms. No trigger reached the bug on a returning host.
- The start exceeded 1 Mbit/s in 6 runs, and in 1 of 3 with 0.4.0. Those scenarios do not check it, and the cause was not traced.
