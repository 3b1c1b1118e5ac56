# A lease for a thousand sites

All figures are simulation, on a busy machine, with one seed unless stated.

## Problem

25,000 hosts in 500 equal sites still had 369 closed after 30 s. Each witness sent bundles and statements to every cell. Its
budget allowed about 2 bundles per cell and second, and a closed witness preferred statements. I believe that dates then expired before
a quorum had gathered, but did not trace it. Every host also kept a plan for every cell, which would take 7 GB for 100,000 hosts.

## Options

Arithmetic, for 50,000 hosts in 600 sites.

| Option | Result |
|---|---|
| A committee for each region of 64 cells | My first guess, because it keeps one hop. But evidence must come from sites in proportion to their hosts, so a 700-host site has a witness in every committee and still sends to every cell: 1.2 copies per second at 0.4 Mbit/s. |
| The 64 largest cells distribute | 1.5 Mbit/s each. All sites together receive what all send, so every small site must forward. |
| Every cell gossips its freshest heartbeats | Seven waits for a tick on the LAN trees leave about 1.07 s of lease. |
| Stripes with a fixed carrier in each cell | 1% of the hosts are all the carriers. |
| Stripes whose carriers subscribe | Chosen. The carrier is the root of its cell's tree, which already has a successor. |
| Statements through carriers, with a second Merkle level | A second round trip before each opening, and older dates. Direct statements fit the ceiling at 2 to 3 s per sweep. |

Cells of 512 hosts or more stay direct, so the requirement's 700-host site gets the heartbeats that it had. A fleet with fewer
than 128 possible carriers has none, and behaves as 0.5.0 does. A witness with under half of its subscribers sends directly. That should also cover a
mixed fleet of hundreds of sites, which I did not test; above 256 sites the two versions choose different witnesses.

An idle relay had credit for one request to each witness, so 600 cells that return together would send a site 2.1 Mbit/s. With carriers, a schedule by rank replaces that credit.

Largest remainders favour middle-sized sites: 150 sites of 30 hosts among 450 of 20 are a third of the fleet, and would hold all 128
witnesses. Above 256 sites, Pareto sampling rounds instead.

## Results

`lease_benchmark`. Times are the 99th percentile of the sites. All rows precede the remote poll, and the last limits on requests.

| Fleet and link | Start | With 30% hostile: one site's heal; every site's; a restart | Mbit/s |
|---|---|---|---|
| 50,000 in 600, Zipf; 80 ms, 5% loss | 3.3 s | Not run | Peak 0.97 for 700 hosts |
| 6,000 in 500, equal; the same link | 1.6 s | 2.2; 3.6; 4.2 s | Idle 0.108 at the median site, 0.23 at most |
| 6,400 in 400, equal; 680 ms, 15% loss on every path | 2.5 s | 2.2; 7.8; 8.5 s (the last site 30 s) | Median 0.51, peak 1.10 |
| 3,000 in 400, Zipf; that link | 3.7 s | 2.4 (575 hosts) and 5.3 (80 hosts); 20.5; 29.6 s | Peak 1.37 |

The last row also had 158 closures when 30% fell silent. Its largest site has 25 witnesses on one budget, ten times the load of the target fleet.
The two peaks over the ceiling were requests arriving at a witness's site. I lowered them from 700 to 550 per second for a carried cell and to 320 for a
direct one, and halved the boost requests.

`simulate` with 30% hostile: 50,000 hosts in 600 sites took 450 s of CPU and 7.1 GiB. 100,000 in 1,000 took 1,680 s of CPU and 15.5 GiB, which was 704 s
on the 2.4 cores that it got. Its steps of 80 ms make leases look low, so it reports starts of 9 and 29 s, and over 1 Mbit/s per 700 hosts before the trigger.

## What the tests found

| Finding | Change |
|---|---|
| The loss of all carriers at once closed 5 of 928 hosts, because a witness ignored the successor for 4 s | It waits for one missed request: 0 on 3 seeds |
| 127 and 134 closures among 50,000 hosts when 30%, clustered by site, fell silent. My trials had sites of equal size, whose witnesses all have a full budget for a rescue by statements | My first guess was too few honest receivers, so a starving relay now polls other sites. That keeps the only honest host of 24 open (10 of 10 closed before). But 5,000 hosts in 330 Zipf sites had 91 closures without it and 123 with it |
| Those hosts had statements of only a quorum and a quarter, and periodic rounds needed minutes for the rest | Rounds continue for up to 30 s after an opening, until 15 of 16 witnesses count: 0 closures, 8 s after the start. The largest site meanwhile receives 1.00 Mbit/s per 700 hosts. The 50,000 were not run again |
| 13 witnesses with invented digests drew 20 Mbit/s of index requests from 500 closed sites | Open. A lower rate would weaken the wait for an alert that one witness holds |

## The 93 datagrams of an idle host

An idle host receives 8 lease datagrams per second in a simulated fleet of 1,000, and 14 in one of 250. A real drill of 100 hosts in 8 sites
settles at 24, of which 16 are bundles. It had 60 to 130 while some hosts were closed. Such a host sent each bundle to all 32 relays, even with
a full lease, and although it was waiting only for its service. Now only a low lease does that, and at most twice per tick on arrivals. In a simulated
start those broadcasts were 40 to 120 per host and second; the gain was not measured by itself.

Pushing lists down the tree would save about 2 datagrams per second, and notice a dead parent 500 ms later. I did not build it.

## Closures of connected hosts

Real processes: 100 hosts on 2 cores, 30% hostile, 200 variants. A log of the last ticks before each lapse showed no starved path.
Most agents had over 1.5 s of lease, and then did not run for about 2 s. (I first analysed the lapses of hostile peers for two runs, which
use the same code.) Sampling the main threads' wait channels found two causes:

- **Priority inversion.** Writer threads start on demand, and `SCHED_RESET_ON_FORK` started them at nice 0. The main thread waited for futexes in 579
  samples of 100 ms, 34 of them in one stall. With the threads at its priority, one sample remained. That later run also had other changes
  and another load, and I ended it before its report, so it gives no count of closures.
- **Bursts of 30 to 43 ms of CPU** on the main thread, outside the lease. At 35 agents per core they last over a second. Open.

`gate_closed` now has the agent's delay, which the earlier large runs lacked.

A host whose parent fails now tries four at once. With half of a simulated site lost and its agents running once per interval, that changed nothing measurable: 0 closures in
8 seeds at 500 ms before, and before and after 3 and 4 at 700 ms, and 330 and 352 at 900 ms. The interval decides there, not the failover.
