# Handing the lease over to a new roster's witnesses

## Problem

A roster that added many absent hosts closed the fleet, after two minutes or at the next restart: the previous witnesses counted for a fixed time, and only in memory.
But a host that keeps them too long serves while it misses the new hosts' alerts. Until peers answer, it cannot tell their absence from a partition.

## Decision

The previous committee counts until the new one has given a quorum, and is saved in the file `witnesses`. After a restart or a pause of a whole lease, it counts only once another
of its witnesses serves. So a restart can join a handover, but not begin one. If all earlier hosts restart together while the added ones are absent, they stay closed.

## What failed

Model testers found most of these, each in the fix before it. Seeds are the simulator's.

| Rule | Result |
|---|---|
| Restore the saved committee at a start | A pilot whose committee was only itself started alone with a larger roster and served, and a variant gained control. |
| Require another serving witness, after a restart | A paused pilot still reopened alone. The rule for pauses was then found to be needed after the first quorum too. Hosts reopened 10 to 23 s late if that witness had closed, until they asked it every 2 s. |
| Record a quorum in the 250 ms tick | A host adopted a roster 209 ms after its first opening, never saved its committee, and stayed closed after a restart. 24 of 25 runs fail without the early save (30ef596e). |
| That early save, with one earlier committee | A new host that got three rosters before any quorum kept the first, although only the second had enough running hosts. It now keeps up to seven. |
| A closed host keeps the committee with the smaller quorum | It passed that sequence, but can discard a committee that gave a quorum for one of absent hosts. Not used. |
| Keep the earlier committee with the later deadline | One of a single host always has that, so the first host served without any peer, for good. |
| Keep any committee that has given one quorum (2600b4fc) | After rosters of 6 and 10 hosts, 3 of 6 replaced 2 of 3, and stopping one agent closed the other two. |
| Do not replace a committee by one that only adds unheard witnesses | Alone, a running host passed for absent on one of five seeds, because only periodic rounds asked it. Its statement is now demanded. |
| Skip the heartbeat poll while either committee gives an ample lease | The new committee's evidence aged, so its 10 s of confirmation kept restarting. A pilot served without peers 30 s later (5 of 9 seeds). |

With that fixed, the previous committee still counted about 6 s too long on 221 of 5,000 seeds, because its ample lease hid a failed parent in the heartbeat tree.

| Change | Failing seeds |
|---|---|
| The current committee's evidence decides when to repair, alone | 32 of 200: the other witnesses had ample leases, and stopped sending heartbeats |
| A witness polls its parent each second, alone | 153 of 3,000 |
| Both | 3 of 5,000 |
| Both, and a relay that is its own parent polls an earlier one | 0 of 5,000 |

## Rolling restarts

A restarted witness has a new hash chain, and counts only after a statement. Restarting 200 hosts in batches of 50 closed running hosts on 8 of 120 seeds. Demanding statements while a ninth of the
known witnesses is silent closed none. Treating that state as a low lease raised a site of 280 hosts among 59 tiny ones to 1.46 Mbit/s, so those rounds keep the normal request rate.

## Elections

With 80 witnesses of 2,500 hosts down, the largest site peaked at 1.55 Mbit/s among 7 sites, and at 1.85 among 41 on thin links (2 Mbit/s, 280 ms, 15% loss). The ceiling is 1.
Every relay and witness announced the epoch at once, each at the cost of a proof of 4.4 kB. Relays also had 25 s of request credit for each witness, on the wrong assumption that rounds ask both whole committees,
and 40 cells spent it on one site within 3 s.

Taking turns alone delayed the last sites by 2 s on thin links, and was reverted. It came back with relays that combine incomplete proofs, announcements to 4 hosts, and credit for only the witnesses that a round needs.
The two tests peaked at 1.22 and 1.58 Mbit/s without those changes.

A substitute relay has one turn in 6.4 s, and used each for a boost, so closed hosts waited for up to 25 s. Giving half of them to demands took the slowest of 80 seeds from 41 to 30 s.
The real test of 72 standby hosts still failed 2 of 4 runs with 144 agents and 3 simulations on 3 cores, and passed the next 9. In one failure, a host heard 63 of the 64 witnesses that it needed.
