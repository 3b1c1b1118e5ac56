# 1,000 agents with 30% hostile on 32 cores

## Problem

`drill --hosts 1000 --sites 8 --hostile 0.3 --variants 2000` took 11 to 19 s and closed every gate. An
honest host has 45 ms of CPU per second there. A profile showed the machine saturated from the moment
that peers turned hostile, 2 s before the first trigger.

## The drill was easier than it said

The controller had the same CPU share as each of 1,000 hosts, and sent most of its one second of variants
3 s late, after the flood. With priority over the hosts it is at most 60 ms late. Services then crashed 626
times instead of 100, and 502 hosts became origins instead of 69. Earlier figures for 2,000 variants on
one machine are therefore not comparable. Reports now state `max_trigger_delay_ms`.

## Steps

Real processes, one run each, beside compilers at idle priority. The first row had a quarter of the
machine taken by them. Rows add several changes; the linked entries time those separately.

| Version | Last host | Gate closures |
|---|---|---|
| 88e163d, late variants | 4.3 s | 51 |
| Variants on time; catch-up keeps the budget for unchosen peers | 3.5 s | 0 |
| [Restored replicas](check-cost.md), which also keep the pool warm; the first two rows below | 1.5 s | 0 |
| [Fewer probes and handshakes](overlay-lease.md); [restarts without mounts](agent-cost.md) (seed 2) | 1.2 s | 0 |

I had expected the lifted budgets of a closed host to be the cause. They were one of several feedbacks,
and the largest gain came from the cost of a forged check.

Counts in the simulator, for the same scenario over 12 s:

| Change by itself | Before | After |
|---|---|---|
| Refuse an unchosen peer's record before verifying its signature | 72,000 verifications | 45,000 |
| Offer up to 64 records on LAN links | 10,900 sync requests in the first second | 5,300 |
| Skip peers that have sent the claim | 44,500 pushes in the flood's second | 41,400 |
| Jitter on the shared budgets | All 699 hosts check together every 2 s | Spread over the 2 s |

Jitter on the relay budget cut alert construction in the second-bug drill from 120 to 22 ms (one run
each): every host had relayed exactly 2.0 s after the release, which is when the trigger is sent.

## Rejected on paper

Relaying signed forgeries for other builds costs each host one verification for each hostile origin.
Relaying quickly only for builds that a neighbour runs, or only if the origin advertises the build, would
remove that cost for our forger. Colluders that advertise one invented build would restore it.

A closed host that has seen no forgery for its own build still checks other builds' alerts as fast as a
peer sends them, at the lowest rank. Catch-up on a patched host needs that. One such host made 374 checks.

## Retries

The second-bug drill took 6.3 s. On 11 hosts the first attempt at the true alert was inconclusive, and a
retry waited 5 s for a free core, a rule meant for forgeries that hang.

| Step (real processes, one run each) | Result |
|---|---|
| A retry of an alert with two senders does not wait | 2.6 s |
| The work limit no longer counts time without a core | 2.0 s, and no inconclusive check |
| Review: forgers that send the *same* hanging alert, in the variants drill | 3.0 s, against 1.4 s without collusion |
| The retry needs a quarter of the chosen peers | 1.2 s with `--behaviours mixed,collude` |

The review's forgers all shared their suffixes, while `collude` is one behaviour in eleven, so the last two
rows differ in workload. A quarter is below the 30% that may be hostile. A higher threshold would be out of
reach in a mostly hostile site. Colluders who reach it spend one identity on each such retry.

## The repair timer

9de1900 dropped the reset of the repair timer, and 52b3c87 restored it. All runs in performance.md but one,
and the congestion experiments in overlay-lease.md from that commit on, had the bug. One run each afterwards:
scan traffic 211 ms, second bug 1,732 ms, hostile with loss 924 ms. The variants drill took 2,183 ms and closed
one connected gate, with 5% CPU steal. I did not find out whether the fix or the steal caused that.
