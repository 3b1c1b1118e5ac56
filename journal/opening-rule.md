# One deadline for opening

Figures are simulated unless they say otherwise. [The earlier entry](lease-opening.md) has the rule that this replaces.

## Problem

Seven waits decided when a closed service stopped waiting: for an index, a listed alert, a neighbour, trickled transfers, relayed alerts,
arrived alerts and failing replicas. Each had its own clock, and nobody could state what they guaranteed together. Three faults remained:

- A restart closed a protected host for 25 to 121 s (real processes). It fetched every variant that other builds held of its one bug, and each verdict restarted a wait of 20 s.
- Witnesses that listed an alert and withheld it delayed a site's return to 3.9 s, against a limit of 3 s.
- At 50% loss, 42 to 53 of 200 hosts opened without the alert of a lone witness.

## The rule

| Option | Result |
|---|---|
| A quorum, then one fixed wait that only new bugs extend | Rejected by earlier measurements. With 1.3 or 1.7 s, 56 of 200 hosts missed a lone witness's alert at 15% loss. With 2.9 s, liars break the limit of 3 s. No fixed wait covers a true 300 kB alert, which takes 30 to 125 s |
| A timer for each sender | Rejected on paper. The hosts of a large site share 200 requests per second, so one host rarely asks a given witness, and its silence says nothing |
| One deadline that deliveries postpone, within a share that only new bugs renew | Chosen |

The stall test for each witness, the neighbours' two timeouts, the two timeouts that narrowed the scope of relayed alerts, the tests for
plausible and repeated digests and the shorter limit for suspected liars are gone. Two conditions remain outside the deadline, because they bound this host's own work and not a sender's:
an arrived alert gets its check, and failing replicas make alerts unverifiable after 3 s.

| Case (680 ms round trip, 15% loss, 2 seeds) | Before | After |
|---|---|---|
| A site returns among witnesses that withhold a listed alert | 3.9 s | 2.2 s |
| Every site returns, among the same | 4.2 s | 2.7 s |
| Every site returns, among invented digests | 2.35 s | 2.65 s |
| A site returns among liars, at 50% loss (1 seed) | 4.3 s | 2.25 s |
| A third returns and fetches a 300 kB alert | 33 s | 31 s |

Liars that both forge and trickle now get 20 s instead of 5 s. They could always get 20 s by not forging.

**A wrong first version** kept asking for new statements from witnesses that had only relayed alerts pending. Forgers change those logs
all the time, so each new digest made an honest witness pending again, and a host with an empty disk stayed closed for over 13 s.
Only a witness with a pending verified bug is asked again.

**Fresh seeds found a second fault:** 6 of 60 such restarts missed 3 s by up to 1.8 s, against none before. I blamed the copies of requests, and then deliveries of honest
witnesses that postponed the wait for liars. A filter for copies, no copies at all, and a stall test for each witness each left every figure unchanged. The cause was that requests
for relayed forgeries took the host's request budget. They now get only what the others leave, and 100 of 100 seeds pass.

## Loss and the lone witness

A round trip succeeds with probability 0.25 at 50% loss, so the number of requests inside the timeout decides. Cumulative:

| Change | Openings without the alert |
|---|---|
| Before: up to 8 copies of the request for the root | 42 of 200 |
| The new rule, with up to 8 copies of every request | 43 of 200 |
| Up to 40 copies, 5 per tick, and again after a deferral and one timeout of silence | 6 of 1,000 |
| A timeout of 1.25 s instead of 1 s, with 4 copies per tick | 1 of 1,600; 5 of 3,600 on fresh seeds |

The six misses were statements that arrived well after the quorum's, and so left less than a round trip. Copies use only request budget that would expire.
No finite wait reaches zero: a witness whose every reply is lost cannot be told from one that is down.

Earlier attempts shortened the wait to 1.7 s without copies, which doubled the misses, and then with copies. That one was dropped because
a witness whose reply budget is spent queues requests in silence. Its statement reports that backlog, which now counts as a deferral.
Letting index requests overdraw the budget had been rejected, because hostile requests could then starve every request for an alert.

## The lone witness again

The remaining 1 in 700 was blamed on late statements above, which was wrong for all four misses of 3,000 fleets that I traced. Each statement came in time, and the host waited for the whole share of 20 s.
The witness sent its small alert once in 1.5 s and deferred the other requests, and the host asks less often after a deferral. That left about nine copies, which are all lost once in 500.
Repetitions now get the alert while the witness has used under a quarter of its burst, so hostile repetitions still cannot starve other requests.
With that change alone, 0 of the same 3,000 fleets opened without the alert, and 0 of 9,000 fresh ones.

Zero is impossible. Take a fleet in which the witness is dead, and one in which it lives and all its datagrams are lost for a time T. The host receives the same in both, so it opens at the same time.
If that is before T, it lacks the alert in the second. If no T is long enough, one dead host closes the fleet. A test runs both fleets and compares the opening times.

## Variants

| Option | Result |
|---|---|
| Save refutations and covered variants | Rejected: a serving host never fetches most variants, so a restart would still need them |
| Compare bug IDs across builds | Rejected: an index has only hashes of claims, and a rebuilt program has other IDs |
| Skip a claim of another build once one of its alerts has reproduced | Unsafe alone. A hostile host lists an old bug's alert as the proof of a new bug, and the new one is never fetched |
| The same, but fetch its other variants while the deadline runs | Chosen |

With real processes, 24 hosts and variants of 100 kB, the restart took 1.9 and 2.0 s instead of 25 to 44 s. With 48 hosts and 150 kB it took 1.8 s instead of 121 s (one run).
A first version took 3.1 s, because a deferral from before the first proof still postponed the deadline.

The host still checks the variants that arrive within the timeout: 13 to 18 in those runs, from its own site. They delay nothing.

The mislabelled alert leaves a boundary. If the true alert is proved only on other builds and does not arrive within 1.25 s, the host opens
without it. It has a filter for the old bug, so it screens its input, and it checks the alert in the background. A host that never left defers
that alert in the same way.

**A patched host cannot catch up by bug.** Let witnesses hold the variants v1 to vn of one claim. For each i there is a build on which only vi
reproduces, and a host learns which build it has only by checking. So any rule that opens before it has checked all n breaks P4 on one of them.
Saving the refutations would spare a later restart that work. It needs a fingerprint of the replicas' settings and data, and was [built later](bug-restart-repeats-refutations.md).

## Alerts in a newer format

A host that cannot decode a listed alert never had a verdict on it, so no quorum was ever caught up. It also muted the sender. Such an alert is now
unverifiable, with a warning. Holding the gate instead would let any hostile host close the fleet with a version number.
Formats above 3 get a datagram type of their own, which 0.5.0 ignores without muting.

**No fix exists for hosts of 0.4.0**, nor for 0.5.0 once a format above 3 is in use. Their code is fixed. It opens only after each witness of a quorum has
answered the claim with a decodable alert or with a denial, or has stopped listing it. No decodable alert triggers the bug, since the encoder uses the oldest format that can
express the session. So upgraded witnesses can only tell the truth, and the host stays closed against P8, or hide the alert, and the host serves a vulnerable
build without a warning against P4 and P9. We keep P4. The host opens within about 2 s of its upgrade.

## A sixth of the witnesses

After an outage of every site, stalled forgeries still hold a fleet of 300 hosts closed for 67 s, until the poll ends, and a fleet with mixed builds for up to 8 minutes.

**No rule on the witnesses' evidence removes that.** Compare two fleets. In A, a third returns, 30% are hostile and report no alert, and the other 37% hold a true
alert of the largest size. In B, every site returns, and the hostile 30% list a forgery of that size and send it exactly as A's honest hosts do.
The number of pending witnesses is 47 ± 5.5 in A and 38 ± 5.2 in B. Given that number, a host sees the same messages in both until a transfer ends. So for each
threshold, the probability of opening early in A plus that of waiting in B is at least the overlap of the two distributions, 0.42. A host that keeps P4 must wait in B too.
It needs verdicts on all but 21 of the pending witnesses, and each liar can list its own forgery: 17 times 768 KiB take 53 s on a 2 Mbit/s link, even without loss or budgets.

Only a sample of thousands separates the two, which is the poll. It is slow because each of 128 witnesses asks each host. Signed answers that a site collects once
would take about 200 kB per site, so perhaps 5 to 10 s. That is a new protocol, which hosts of 0.5.0 cannot answer, and it was not built.

**A shorter share for informed hosts** was tried again for 0.7.0. With 2 s instead of 20, six returning sites opened within 3 s among stalled forgeries, and the simulator's tests of the rule still passed.
A wholly closed fleet gained nothing, because no host is informed there. With real processes, a restarted host then opened during the transfer of a true 200 kB alert, and a variant ran.
So it was dropped. `tests/system/test_open_lease_bugs.py` shows both delays.

## Closures at 50% loss behind full queues

No closure occurred in 150 fresh seeds with 300 hosts, or in 60 with 1,455. So I measured the smallest remaining lease instead.

| Suspect | Measurement |
|---|---|
| WAN loss in ordinary sites | Not the cause. The minimum of 32 seeds was 846, 946 and 846 ms at 40, 50 and 60% loss before the queues. It occurs 1 s after relays turn hostile, while the site's tree is repaired |
| The only honest host of a site of five | The smallest margin: 528 ms in 200 seeds, and 191 ms at 60% loss. Earlier versions closed there in 4 to 9 of 400 seeds |

That host gets a bundle only if the witness draws it. Witnesses now take the hosts of a tiny cell in turn. The minimum of the same 200 seeds rose to 645 ms and the tenth
lowest from 776 to 911 ms; at 60% loss the minimum of 100 rose only to 215 ms. The original failure had no recorded seed, so its cause is inferred.
A lease cannot make such closures impossible: 2.9 s of lost datagrams are the same as a cut, which must close the gate.

## A scattered third

From `scripts/lease_model.py`, with other quorums:

| Quorum | A scattered third serves | The rest closes, with hostile hosts silent | Closures per hour in a 75% hostile site |
|---|---|---|---|
| 56 | 0.009 | 0.2 | 4e-5 |
| 58 | 0.003 | 0.3 | 3e-4 |
| 60 | 0.001 | 0.5 | 2e-3 |
| 64 | 7e-5 | 0.8 | 0.06 |

From 60 on, the last column breaks the requirement of 1e-3. Requiring 64 only of a host that hears under half of its relays would cut 0.009 to about 4e-4, but
that describes a 75% hostile site too. A committee of 384 would give 1e-5, at three times the traffic. The quorum stays 56.

## Fresh seeds

| Tests | Seeds from | Result |
|---|---|---|
| The reference model, 8 random fleets per seed | 810000, and 830000 after the last change | 250 of 250 pass |
| `OpeningRule`, `CatchUp` and `Rejoin` | 840000, 8 seeds | All pass |
| Heals, invented and withheld alerts, and slow alerts on the worst link | 850000, 6 seeds | 42 of 42 pass. The slowest heal took 2.9 s |
| The lone witness at 15% and 50% loss | 820000 and 840000, 3,600 fleets each | 0 and 5 misses |

The model fails if the deadline is removed, and if the share is 8 minutes. Its fleets have up to 45 hosts, so it does not cover sampled witnesses.

Of the earlier rare seeds, 72285 and 73000 now pass, and so do 60 seeds from 72000 of the catch-up's cost. That descent is unchanged, so its limit of 1 s may still be missed by
a few ticks. Asking for different entries in one tick had moved only the median, from 780 to 740 ms.

The site that reached 1.06 Mbit/s after a roster change peaks at 0.75 to 0.86 on four of its six seeds; the others were not run. I changed nothing for it, so the gain is probably from
[the election's fix](committee-handover.md#elections). The start of a real drill of 100 hosts peaked at 0.94 (one run).
The standby committee of [72 hosts](committee-handover.md#elections) opened in 4 of 4 runs beside four simulations on 4 cores, so that failure did not reproduce.

## Failed fixes up to 0.5.0

| Attempt | Result |
|---|---|
| A quorum, and then 0.5 s for the informed witnesses | Gates opened 2.5 to 54 s before the filter. Awaiting each listed alert instead let a withholding witness cost 2.9 s, and a trickling one 20 s. |
| Every verdict restarts the stall timer | A slow stream of forgeries kept withholding witnesses awaited for over 13 s. |
| Keep a witness's denial of a claim | It had drawn a variant that it never stored, so the host never got the filter. |
| A refuted claim of the same build is a lie | A host whose environment hid the bug muted honest peers, and stayed closed for up to 44 s. Once senders were only throttled, status and the drill no longer showed any penalty. |
| A failed check counts against its sender and its alert | A host's own broken sandbox delayed other services' filters by 35 s, and a repair brought the filter a minute later or never. |
| A proof on any build makes an alert a duplicate | An updated host never got the filter. |
| Request each witness's claim for each bug | 36 hosts with a build each needed 20 s to reopen. |
| One lease for the host | One paused service closed all the others. |
| Repeat an early demand to a quarter of the relays | On seed 71001 a host served after 1.19 s, against a limit of 1 s. |
