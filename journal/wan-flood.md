# Alerts between sites

## Problem

Version 0.3.0 gave each host about 32 TLS links to other sites. In a simulated fleet of 1,000 hosts, the busiest
site's honest hosts sent 100 to 133 Mbit/s while the fleet started on a lossy WAN, and 14 Mbit/s once 30% were
hostile. At 30% loss the fleet needed 60 to 69 s to open. A site with a 2 Mbit/s link could not take part.

## TCP against datagrams

Simulation: 1,000 hosts in 8 sites, 30% withholding, 280 ms round trip, no rate limit. Time to the last host in ms,
median (maximum) of 20 seeds. TCP is 65a984a, patched to start the loss at the trigger. That favours it, because all
its links are up and none is stalled.

| Alert | Loss | TCP, 64 links per site | Datagrams |
|---|---|---|---|
| 256 B | 15% | 331 (342) | 194 (338) |
| 256 B | 50% | 334 (345) | 328 (344) |
| 8 kB | 5% | 333 (337) | 353 (356) |
| 8 kB | 50% | 913 (1,536) | 1,027 (1,637) |
| 30 kB | 5% | 897 (902) | 533 (1,013) |
| 100 kB | 5% | 3,407 (4,171) | 1,442 (2,589) |
| 100 kB | 50% | 12,933 (17,481) | 11,712 (16,913) |

The expectation that TCP would lose badly at 50% was wrong: 64 idle links are also 64 independent copies. TCP's
fault is the cost of getting and keeping them. Datagrams were chosen because they need no state: the same fleet opens
in 1.4 to 1.6 s at 30% loss. They cost 6 to 12% at 8 kB. With an 80 ms round trip, 5% loss and mixed hostile
behaviours, the median of 10 seeds went from 137 to 100 ms.

## Decisions

- **Fixed partners, not random targets.** With random targets, any of 12,000 hostile hosts could put a forgery
  into any host's queue at the priority of a true alert. Pairs from the roster bound that by the host's degree.
- **No acknowledgements.** Each site's volume is fixed by probability, so they would save little and would fail
  after a one-way cut.
- **Static pairwise keys.** libsodium converts the roster's Ed25519 keys. Keys of forged senders are cached too, so
  junk causes at most one derivation per roster entry.
- **A hash trie of claims for catch-up.** Equal digests settle the usual case without traffic. Nodes prove themselves,
  so the LAN can share them without trusting anybody. Delegates chosen by hash were rejected on paper: hostile
  hosts of the site could drain a delegate's WAN budget.
- **128-bit hashes.** The first version had 64. Forgers choose some relayed claims on both sides of a cut, so a
  birthday search of 2^32 could have made the digests equal (f1f517f).

## What failed

| Attempt | Result | Replacement |
|---|---|---|
| A token bucket for each partner's requests | Its burst is multiplied by about 130 hostile partners. Honest hosts sent 250 to 310 kB/s in the attack's third and fourth second. | A partner may fetch only after this host's own timer allows it: 123 kB/s, half of it the lease |
| Repair after every introduction | 22 kB/s of requests that nobody answered | A flag in the summary |
| Copies in inverse proportion to size | 8 kB at 5% loss took 490 ms, and 30 kB 1,169 ms | The square root in the first round, and a first window of 36 chunks |
| A credit of four requests per chunk, with unpaused downloads | About 28 downloads shared the origin site's 2 Mbit/s, and no other site had 1 MB after 190 s | A credit of six, and one random pause for each slow download |
| A pause without a limit | 2 of 104 seeds were late, although 1 MB at 50% loss was a sixth faster | 100 ms per missing chunk |
| Datagrams only between sites | A host that could not send kept its lease, and lost its TLS links and so its alerts | Copies for neighbours with stalled links |
| 16 sealed summaries inside the site after each proof | With forged relays present, about 30,000 datagrams in an 818-host site, most with a key derivation, while machines were still busy with the flood | Plain hints; only a host that lacks the claim sends summaries |
| Equal window increments, and a credit of six | 1 MB at 15% loss took over 200 s in 3 of 200 seeds | An increment that grows with progress, and a credit of ten: none of 200. They were not measured apart. |
| A new credit for every request by claim | A review calculated over 4 Mbit/s for hostile requests of one 16 kB alert | Chunks that were sent delay the next credit |
| One count of relayed records for all builds and origins | With real processes, earlier forgeries left a true alert almost no copies at the only relay of a host, which got it after 3.9 s | A count per build, and a rate-limited minimum weight |
| Partners only, in fleets of any size | In 48 hosts, one that reached only two honest relays got an alert after 3.1 s. Version 0.3.0 had links to most of such a fleet. | Up to 128 hosts, one late offer to other hosts too |
| A window increment of 2 | 100 kB at 50% loss took over 30 s | 4 |
| Partners only for counted hosts | A lone intermittent host's alert never left | Witnesses as fallback partners |

Large alerts on thin links remain far from the link's rate, because hosts cannot tell a slow download elsewhere in
their site from a hostile one. Simulation of 75 hosts in 4 sites, 2 Mbit/s, 280 ms, range of 8 seeds, with no closure:

| Alert | 15% loss | 50% loss |
|---|---|---|
| 8 kB | | 2.0 to 2.6 s |
| 30 kB | | 3.4 to 5.1 s |
| 100 kB | 6 to 10 s | 9 to 26 s |
| 1 MB | 53 to 166 s | 228 to 435 s |

## Catch-up under attack

All figures are simulated. The scenarios of the table are in `tests/sim/catch_up_test.cpp`.

| Fault | Before | Change | After |
|---|---|---|---|
| A forgery answered for another build's claim | Hosts served without the filter, 2 of 2 seeds | The index lists each claim's alerts by 64 bits of their IDs (affb872) | 0 of 200 seeds |
| Hostile hosts took every reply of the witnesses | A host stayed closed for the whole 60 s, 4 of 4 seeds | Fair queueing by site, then by host (013c7d7) | 11.5 to 15.5 s, 8 seeds, with a variant for each witness |
| A peer with two variants of a claim got one check per 4 s, while the closed host waited for it | 20 of 120 restarts took 3.9 to 13.5 s | A closed host does not demote chosen peers for that (d5674d1) | All 120 within 1.5 s |

The guess for the third, that a hostile origin's copy delayed honest ones, was wrong: each origin's copy is queued
separately. Two earlier scenarios for the second reopened within 10 s, because partners repaired the difference.

Asking every witness for each claim was rejected on paper: 700 hosts would need minutes. With the listed alerts, 200
patched hosts first took 8.3 s for ten variants, because copies from the LAN got one check per 2 s. Listed alerts now
skip that budget. A 700-host site of another build reopens in 0.4 to 0.6 s with one variant and in 2.5 s with ten.
An attacker who supplies both the true alert and the forgery could match their keys with about 2^32 hashes.

Replies over TLS first had no ceiling for a site. Sixty hosts that each queried a 100-host site once per second made it
send 22 Mbit/s. A shared budget alone would let them starve the operator's queries and the roster that removes them.

- Queries now use datagrams, which saves a handshake for each host. They share a budget, from which a directive exempts
  one host. Delaying each answer at random would remove the first burst, but a query would then wait a minute for each
  dead host of a large site. Under 1,000 hostile requests/s a simulated 700-host site sends 0.81 Mbit/s in the first
  10 s, and 0.40 in the next.
- The holder of a roster now dials. With requests, hostile hosts take every allowance first, because they always ask.
  Offering only to partners was rejected by calculation: a one-host site would wait 100 minutes for a 3 MB roster. Offers
  therefore go to a random site.

## Sites that lag

A cell's hosts held its ports in turn, and the rounding of each pair of cells depended on the fleet's size. When a twentieth of 581 hosts and one site were replaced, 480 of 9,278 directed pairs remained.
A lagging site then depended on a shared budget for other senders. With rendezvous hashing, over three quarters remain.

Rejected on paper: keeping former partners for longer multiplies the flood by the number of revisions, and reactivating one that still sends summaries lets hostile hosts raise their degree.
A ring would be cheaper than rendezvous hashing, but a host could choose a key with a long arc.

A simulation of 300 hosts with an exhausted budget did not fail before the change, because in so small a fleet some pairs coincide by chance. So only the pairs are tested.
A fleet whose operator's roster has over 128 hosts also keeps that roster's pairs for release 0.5.0, and so has up to twice as many from its first revision on.

## Hundreds of sites at one witness

After a restart of 260 one-host sites, four witnesses with invented digests each drew 3.9 to 4.5 Mbit/s. An honest witness answers only about 200 requests per second, so more gain nothing.
While most witnesses are closed, the sites now share that rate: 0.5 Mbit/s in the busiest second. A first version required two thirds to be closed, and gained nothing among 30% liars (1.33 Mbit/s), probably because they report that they serve.

The limit does not apply while most of the fleet serves, or without carriers. A site cannot tell then how many others ask, and needs its 40 requests against loss.

## What forgers cost

A profile of a 200-host drill with 30% mixed hostile peers, before the trigger and on a loaded machine, gave the
agents 60% of the samples, the hostile processes 26% and the workers 9%. The agents' time was mostly wake-ups and TLS.
So receiving forgeries costs more than checking them.

Sharing refutations was not built. Checking one costs a check, which is what the forger's first alert costs each of
its neighbours anyway, and an unchecked accusation is worthless among colluders. One budget did grow with the number of
forgers: each neighbour that reported another build got 8 checks and then one per 4 s. It now shares a budget after
three refutations.

## Real machines

32 machines with 6 cores, in sites of 14, 8, 6, 3 and 1, with an MTU of 1,500 and 30% mixed hostile hosts. Each run
lasts 60 s after the trigger. The origin's site has 2 Mbit/s and 280 ms to each other site, so 140 ms of each time is
one crossing, and the clocks' error bound is as large. No run had a closure after the release or a benign failure.

| Hosts | Between other sites | Commit | Last host, seeds 1 to 3 |
|---|---|---|---|
| 1,000 | 10 to 200 Mbit/s, 20 to 150 ms; up to 5% loss | e4f764a | 457, 328, 322 ms |
| 4,000 | The same | e4f764a | 2,328, 1,252, 967 ms |
| 1,000 | 2 to 5 Mbit/s, 90 ms; everywhere 40 ms jitter and 15% loss | 49f8d86 | 354, 356, 408 ms |

In the slowest run one machine had 51% CPU steal, and the others finished by 1,119 ms. Earlier runs failed. At c2879cf,
machines stopped while two others were still auditing, so they now stay longer. At 79c1a66, a race in screening let a
variant restart 1 to 3 services in five of six runs, and 4,000 hosts took 2.5 to 2.9 s on saturated processors.

## The link model

`netem` may be absent, so the drill routes peer packets between sites into a TUN device with policy rules, and a thread
delays them. The simulator uses the same queue class. Scan packets exist only inside it. With scan packets of one size,
a periodic sender met the queue in a fixed phase and lost 43% or 75% instead of 50%, so their size is random.
The packet-level TCP model was deleted with the standing WAN links.

## Failed fixes up to 0.5.0

| Attempt | Result |
|---|---|
| A ninth relayed alert shows forgers | Only about nine alerts of a rare service crossed sites. |
| Count origins instead | Each receiver's own claim queued behind the next alert, and the thirteenth took 3.7 s. Copies now have their own budget. |
| Charge each record to its origin's 32 tokens | Stored claims of 46 earlier builds spent them, and a new alert missed a host for the whole wait of 30 s. 40 or 80 different stored alerts delayed none in simulation. |
| One budget for the deferred alerts of all services | Another build's second variant waited 59 s. A larger budget would exceed three checks in a storm of variants. |
| Pair sites from all rows of the roster | The installed sites of a staged roll-out had no partners. |
| No repair by datagram in sites of up to 17 hosts | With TCP blocked, a host served without a large alert for good. After a heal, one took up to 16 s. |
| Withhold alerts of version 3 from old hosts on links only | They arrived by datagram, so a 0.4.0 host muted all three upgraded peers, and missed an ordinary alert in 3 of 3 runs. |
