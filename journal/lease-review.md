# Review of the lease, the WAN flood and catch-up

A model that wrote none of the code read `docs/lease.md`, `scripts/lease_model.py`, `src/overlay/{lease,wan}` and
the datagram transport at about 1b4439d. It looked for what 30% colluding hosts, spoofed datagrams, cuts, pauses,
restarts, roster changes and votes can do to P4, P8 and the WAN ceiling. States are those at 7d2df23.

## Reproduced in the simulator

One seed unless stated. The last column is a rerun at 9c3fa54.

| Finding | Scenario and result | State |
|---|---|---|
| Boosted bundles took a witness's whole byte budget, so it signed no statement for other cells, and all expired after 120 s | 8 sites of 150 and 32 of 8, 30% `flood-lease`: all 1,020 honest hosts were closed at 125 s and at 200 s | Fixed in 4c43156: no closure in 200 s |
| After a restart, restarted and hostile witnesses were a quorum, and the others' alerts got 4 s | A third of 300 hosts restarts, 20 kB alert, 30% `withhold`: a host served without the filter on 2 of 20 seeds | Fixed in 4c43156 for alerts that arrive within 30 s: 0 of 20 |
| Hostile relays that answer polls hid the absence of the honest ones | 10 relays withhold, 22 are off, a 5 s cut: 0 of 168 hosts served 40 s after the heal | Fixed in 4c43156: all serve between 10 and 25 s after it |
| Ties in the apportionment went to the first sites, and the quorum stops at half | 300 sites of 2, the first 100 cut off: those 200 hosts served, and the other 400 closed | Ties go by hash in 4c43156, which passes. Above 80 sites invariant 3 is only probable |
| Liars sign digests that cannot be fetched, which triggers the 30 s wait | 300 hosts, every site cut off for 6 s: the last host opened 32 to 33 s after the heal on 5 of 5 seeds, at 9c3fa54. The requirement is 3 s | Fixed in ccec991 |

The last needs `LeaseAttacker::falsify_statement` to invent a digest for every liar. As committed it does so for
half of them, which stays under the threshold of a quarter. Since 4c43156 the same wait applies after a fleet
restart. The threshold is a trade-off: liars are about 30% of the witnesses, and for a returning third as few as
37% may be honest holders of the alert.

The existing tests missed the first finding because their 15 s soak is shorter than a statement's life.

## Found by reading

Neither these findings nor their fixes were run in this review. Rates are calculated.

| Finding | State |
|---|---|
| Votes never expire, and only witnesses announced an epoch. A proof shown only to a site without witnesses would close it permanently | Fixed in 7d2df23: relays announce too. Votes still do not expire |
| A new roster returned to a silenced first committee, and voting began only after every gate had closed | Fixed in 7d2df23 |
| A spoofed 1.2 kB datagram cost 1,300 hashes, with no limit across datagrams | Fixed in 7d2df23. Sealed lists from the own site remain unlimited |
| Requested chunks were not charged, so hostile partners could draw 2.4 Mbit/s from a site | Fixed in 65a2fb3 |
| A hostile index of three nodes cost 100,000 entry visits per witness every 50 ms | Fixed in 65a2fb3 |
| An alert that was deferred after four inconclusive checks counted as processed | 65a2fb3 waits for six attempts, and then opens |
| Lying neighbours cut a lone host's catch-up to under one request per second | Mitigated in 65a2fb3, unless they also supply index nodes |
| Repeated false roster versions displaced the honest source of a roster | Fixed in 65a2fb3 |
| One host could take the witnesses' reply budgets, and keep hosts with other digests closed | Fixed for one host in 65a2fb3, and for many in 013c7d7 |
| A forgery under the true claim of another build marks that claim as processed, so catch-up and repair never fetch the true alert | Fixed in affb872 |
| Replies also go to a peer's unlisted source address. With the key of one hostile host of a site, 70-byte polls from elsewhere make its honest hosts send 1,250 bytes each over the WAN, without a budget | Fixed in aabb340 |

## Boundaries that the page omits

- Evidence shows that some path exists, not an honest one. A hostile host with a path across a cut can pass
  evidence and drop alerts.
- Below 2,500 hosts there is no standby committee. With 24 honest witnesses silenced and the hostile ones silent,
  the fleet stays closed with a probability of about 0.03.

## No fault found

Dating under replay and delay, nonce authentication, the Merkle paths, chain segments, and the size of the vote
table. The model script's constants match the code; its probabilities were not derived again.

A wrong guess: the loss of all honest relays does not close a site at once. Hosts poll random peers, and all were
still serving after 45 s. The scenario needed a cut.
