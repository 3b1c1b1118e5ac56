# Enrolment through an issuer

Every new machine needed a roster signed with the key that can also switch protection off, and each
roster travelled whole: 3 MB at 50,000 hosts. The goal was 500 joins a minute within the WAN ceiling,
with an online key whose theft is bounded.

## What the issuer signs

| Option | Result |
|---|---|
| Whole rosters in a new format | Not built. Version 0.5.0 cannot read them, and 3.6 MB each 10 s is 2.9 Mbit/s for one copy. |
| A hash chain of signed changes | Not built. It grows by 720,000 entries a day at that rate, so it needs signed snapshots, and a snapshot hides the changes that hosts must count. A fork splits the fleet for good. |
| Independent signed records that merge | Not built. It needs set reconciliation, and a signature for each host. |
| One signature over the whole state, beside the operator's unchanged roster (chosen) | A delta is only compression and needs no signature: 7.9 kB for 84 joins and 84 removals. A fork ends with the higher revision. Version 0.5.0 sees the roster that it knows. |

The grant names the digest of one roster, so the operator's next roster is the revocation. I first
designed a grant that outlives rosters. An operator who deleted a row would then not have removed the
host. The price is that hosts which join between the export and the new roster drop out until the
issuer adds them again, which it does from the revision that the grant records.

## The rate without a wall clock

A stolen key ignores any limit in the issuer, so each host charges the difference between its roster
and the offered one to token buckets on its monotonic clock. Timestamps from the issuer failed on
paper: a thief could save up the idle months and backdate hosts. Probation is therefore a counter of
ticks with a bucket of its own, and a host pays for the most that any host's age rises.

A host that was away owes more than its buckets hold. Credit from the wall clock would make the bound
depend on it. It asks the witnesses instead, and otherwise waits for the rate. The wait belongs to one
revision, or a thief could park a harmless one and swap it.

The bucket for counted hosts first charged 1/(n/2) for each. An independent test rebuilt six hosts one
by one, and the third was refused, because n had shrunk. The cost is now log2(before/after).

## Departed hosts

The first version only expired hosts, after seven days. On review that would have closed a fleet: a
machine that lived for an hour became a witness a day later, dead witnesses accumulate, and an issuer
without a lease expires nobody. A host is now marked as not installed after a quarter of the probation.
Quick expiry would do that too, but would lock a returning host out whenever the issuer is down.

A move first needed only a request from the new address. A cloned disk would then have taken its
original's address, and the two would have alternated. The issuer now probes the former address.

## Joining

A download from the issuer would be 500 x 3.6 MB a minute, 240 Mbit/s. So the issuer names hosts of
the new host's site. Requests are introductions on the peer port, which were already sealed between
arbitrary keys, so there is no new port or cipher.

## A founding token that is used twice

A first host that has lost its disk cannot know that its token was used. `join` listened for the fleet's datagrams for 2.5 s, and founded a second fleet if none came.

| Option | Result |
|---|---|
| Listen for longer | Every first join would wait, and hosts that are down never send. |
| Always require `--new-fleet` | The documented command would hold the flag, and be repeated with it. |
| Require it once the token is 15 minutes old (chosen) | Only a host that is wiped within those minutes, while its fleet is silent, can still found a second one. A wrong clock costs the flag. |

## Spreading revisions

All figures are from simulation (`join_benchmark`), with 30% of the hosts silent, 500 joins and 500
departures a minute, and a round trip of 80 ms. Each is one run.

| 3,000 hosts in 100 sites | Median site, Mbit/s | Busiest second | Closures |
|---|---|---|---|
| Without joins | 0.19 | 0.49 to 0.59 | 0 |
| Each revision treated like a new roster; announcements at random times | 0.29 | 1.18 | 4 |
| No burst of digests after a revision, partners keep their state, and the site's hosts take turns to announce | 0.23 | 0.82 | 0 |

The changes of the last row were measured only together.

| Later runs | Median site, Mbit/s | Busiest second (without joins) | Closures during the joins | Slowest revision |
|---|---|---|---|---|
| 50,000 hosts in 600 sites, 40 s, before the two corrections below | 0.15 | 0.75 (0.72) | 0 | 24 s |
| The same, 20 s, with the first correction | 0.16 | 0.78 (0.75) | 1 | 14 s |
| 5,000 hosts in 300 sites, 30 s, with both | 0.18 | 0.80 (0.71) | At least 1 | 17 s |
| The same without silent hosts, 40 s | 0.13 | 0.75 (0.54) | 0 | 4.4 s |
| 50,000 hosts in 600 sites without silent hosts, 40 s, at 6dc60e20 | 0.14 | 0.77 (0.61) | 0 | 4.6 s |

In the runs with silent hosts, 67 to 134 hosts closed when those fell silent, before any join. In the last three
runs an alert during a revision reached the last serving host in 100 to 130 ms.

Two wrong guesses:

- Only about 32 hosts, chosen by hash, could announce to a host, so that hostile ones cannot choose
  victims. In a test with three running hosts of 1,003, none of them was among those, and a site never
  got the revision. Any host may now announce within a shared budget, and the chosen ones are exempt.
- I assumed that removing a few hosts moves few partner pairs. A site below 32 hosts changes the total
  of ports, which is the modulus of the rounding hash, so nearly all pairs move. At 50,000 hosts, where
  a site lagged by up to 24 s, an alert had not reached every host after 10 s. Sites now accept alerts
  from other hosts within a budget. The same effect would have cut version 0.5.0 off after the first
  new site, so the pairs of the operator's roster stay. Consistent hashing of the pairs would remove the
  cause, and was not built.

## Cost

`issuer_benchmark`, one real process on a busy machine, 50,000 joined hosts, four revisions: the issuer
needs 170 to 180 ms to sign, 40 ms to encode its registry and 200 to 235 ms to index. Every host needs
62 to 69 ms to check a revision and about 30 ms for the layout. All of it runs on the event loop, once
in 10 s. An incremental roster would remove most of it.
