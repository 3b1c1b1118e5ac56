# The lease

All figures are simulation.

## Sampling or witnesses

Commit 97293df has both, in `lease_benchmark`: 6 sites of 700 hosts, 80 ms, three seeds.

| | Sampling | Witnesses |
|---|---|---|
| Idle WAN of a site, outbound | 0.81 Mbit/s | 0.53 Mbit/s |
| Idle CPU, from the cost model | 0.11% | 0.56% |
| Hosts of 2,940 that close in a minute with 30% silent and 15% loss | 0 | 1,552 to 1,985 |
| The same without loss, when the 30% include collectors and witnesses | 0 | 2,940 |
| A cut-off third closes after | 2.54 to 2.66 s | 2.42 s |
| It reopens after | 0.80 to 0.81 s | 0.38 s, without catch-up |

The witness prototype has three fixed collectors per site and no retry within a round, so a complete
one would close fewer hosts under random faults. It would still verify 56 signatures per round, which
exceeds the idle CPU target, and still need sampling when its witnesses are attacked. I chose sampling.

## Who confirms a partition

The WAN budget allows one remote ping per round, and a sample of 32 separates a third from 70% only
with errors of a few percent. Hosts therefore pool their results by reporting suspicion.

1. Three quarters of the *neighbours* suspect or are silent. Hostile hosts cluster by site, so with
   15% loss two connected hosts closed in two minutes.
2. The same, ignoring neighbours whose suspicion was disproved. With liars and silent peers 5 to 15 of
   700 hosts closed in 15 s, and a host on a cut-off third stayed open for 4 s in 2 of 60 seeds.
3. A quarter of the *uniform sample* must answer without suspicion. No host closed in 12 such runs, none
   stayed open in 60 seeds, and the code is shorter.

## Reconnecting

After a heal TCP may back off for many seconds, so a closed host replaces stalled links. Sites first
took 2.1 s to reopen, mostly waiting for local peers that they had not pinged. It is now under 1 s.

The same eagerness is harmful under congestion. Two sites of 120 hosts on 4 Mbit/s never opened: slow
answers widened the samples to 180, which added handshakes. Backing off redial bursts did not help.
A budget for slow handshakes, scaled by site size, made them open after about 115 s, and not widening
while it is half spent gave about 55 s. The handshakes alone need 8 s, so there is room left. I also
changed the network model during this work, capping queue loss at 50%, because it had charged packets
that were never sent and reached 94% loss. Real thin links remain untested.

## Ten minutes of hostile peers and loss

With 1,000 hosts, 30% hostile and 15% loss, no gate closed in one run each of mixed, silent, and lying
with silent peers. The links had spare capacity. On saturated ones real drills do close gates and keep
them closed (journal/drill.md). That is not fixed.
