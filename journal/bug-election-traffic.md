# A committee election exceeded the WAN ceiling

Found by a developer in a simulator trace at 13b91f18. The ceiling is 1 Mbit/s. All figures are simulated, with 2,500 hosts.

## Symptom

With 80 witnesses down, the largest site peaked at up to 1.55 Mbit/s among 7 sites, and 1.85 among 41 sites on thin links
(2 Mbit/s, a 280 ms round trip and 15% loss).

## Causes and fixes

| Cause | Fix |
|---|---|
| Every relay and witness announced the epoch in the tick after its adoption, and each announcement could cost a proof of 4.4 kB | They take turns from the adoption, so a cell sends about 4 proofs per second |
| A relay had 25 s of request credit for each witness, because the plan assumes that rounds ask both whole committees. Rounds skip most witnesses, so 40 cells spent that credit on the large site within 3 s | During a handover, the credit follows the witnesses that the round needs |

Turns alone delayed the last sites by 2 s on thin links, in an earlier attempt that was reverted. So a closed cell's relays now combine
incomplete proofs, an announcement goes to 4 hosts of which the first to ask gets the proof, and a new witness notifies 4 of its own site at once.

## Tests

`first_election_stays_below_the_ceiling` and `election_among_many_sites_stays_below_the_ceiling`, in
`tests/sim/lease_requirements_test.cpp`, peaked at 1.22 and 1.58 Mbit/s without the fix.
