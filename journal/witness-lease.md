# A lease from witnesses

## Problem

Version 0.3.0 let each host collect its own evidence over about 32 TLS links across the WAN. On 2 Mbit/s links
340 of 699 connected hosts closed and none reopened, and a liar kept cut-off sites serving for up to 40 s.
The cost grew with the site and with each failure. `journal/overlay-lease.md` has that design.

## Options

The figures in this table are arithmetic, for a 700-host site in 60.

| Option | Why not |
|---|---|
| Each host pings a sample by UDP | 1 Mbit/s allows two datagrams per host and second. |
| Trust a share of the site's hosts | Safety needs a share above 30%, availability one below 25%. |
| Signatures over fresh nonces only | At 50% loss it needs 6 rounds per second: 1 Mbit/s, and 13 ms of checks per host and round. |
| Sites gossip whole vectors | Four times the copies per byte, but 2.6 s to reach 90% of the sites. |
| One elected relay subscribes to the witnesses | Each hostile leader costs a WAN round trip of the lease. |
| Heartbeats go to the relays | At 75% hostile, 2.5% of sites have at most 3 honest relays. Random hosts have no such variance. |
| A deputy may speak for each silent witness | With the 6 deputies that 1% silence needs, hostile keys hold 88% of the seats. |
| Each site chooses its committee | One hostile relay subscribes to all 16, and breaks the ceiling. |

Chosen (0fa2d5e, 83dc29c): hash chains dated by signed nonces, with whole standby committees and a vote that can
only raise the epoch.

The first model missed one layout. A 700-host site with 59 tiny ones has 90 witnesses, and would send 16 Mbit/s.
Bundling its heartbeats leaves 3.4. So every rate now follows from a byte budget per cell, and the witnesses
of other cells repeat an overloaded cell's heartbeats. Those tiny sites took over 20 s to open, until half of the
large site's heartbeat budget went to statements.

## What the tests found

Simulation, unless it says otherwise.

| Finding | Change | Result |
|---|---|---|
| Heal at 50% loss: median 4.1 s (4 seeds) | A closed relay sends second copies of requests | 3.15 s (40 seeds) |
| Two committees during a handover: 1.1 to 1.4 Mbit/s | They share one budget | 0.57 |
| A 10 s pause with a stopped clock closed nothing: queued heartbeats revealed it 250 ms at a time | Sum the corrections (d7e5e6a) | Closes |
| Hosts that cannot send keep their lease, while their TLS links die: 31 of 104 seeds served without the alert | Alerts are pushed to such neighbours by datagram | Passes |
| A returning third and the hostile witnesses made a quorum without the alert: 2 of 8 seeds | Longer waits, and a witness near its deadline does not claim to serve (cc30617) | 0 of 24 |
| That change cost 3 of 80 heals their 3 s limit | The wait shrinks as more serving witnesses are caught up | 0 of 400 |
| Real machines: 81 of 4,000 gates closed just after they first opened, on saturated cores | Open only with 1 s of lease (1053946) | Not measured alone |
| Real processes: a slow start boosted the whole fleet for 5 minutes, from 25 to 55 datagrams per host and second | Boost only for a lease that stays low, and for 5 minutes only if that recurs | 8 to 9 in two runs; over 100 in a third, whose start took 15 s |
| Hosts closed at 50% loss in 3 of 400 runs, probably in sites of 3 and 12 | Tiny sites get twice the bundles | 0 of 400 |
| One seed of 200: 150 gates closed when 50% loss began. The site needed one large site, whose bundles each held all its witnesses | At most 12 witnesses per bundle, and more bundles | That seed passes |
| One seed each of 400: a paused host waited 1.1 s for a relay's turn; hosts lacked statements of a new committee; a host with only hostile neighbours got an alert late | Turns restart by rank after a quiet period; a handover makes statements urgent; 40 hints instead of 16 | Not measured alone |

An independent review found these, and reproduced all but the last three:

| Fault | Change |
|---|---|
| Boosts used a witness's whole budget, so statements expired and the fleet closed after 125 s | Statements keep a quarter |
| A restarted third opened before a slow alert, in 2 of 20 seeds | The 30 s wait also applies after a start |
| Hostile relays answered while the honest ones were off, so no substitute acted | Substitutes after 10 s of closure |
| Of 300 equal sites, the first third held a quorum | Ties go by hash |
| Liars that all signed random digests held the fleet closed for 32 s | Only a digest that resolves into a list of alerts extends the wait |
| A site without witnesses could be left alone in a new epoch | Relays announce it too |
| A new roster returned to a silenced committee | Votes start during the handover |
| A spoofed datagram cost 1,300 hashes | A budget across datagrams |

Two misses remain. Hostile witnesses that all publish a well-formed list of alerts and withhold them can delay a closed fleet by
30 s (by reading; not simulated). A host cannot tell that from a returning third whose alerts are slow, and I chose P4. And a third that is
scattered within sites kept its quorum in 2 of 600 seeds; a higher quorum would close honest sites under loss.

## A wrong guess

One seed closed a gate when loss, queueing and hostility began together. The trace showed dozens of lapses, so I
added a detector for stalled heartbeats. Those lapses were of silent hostile hosts; one honest host had closed. The
detector changed the oldest evidence from 2.06 to 1.98 s (median of 48 seeds), and I removed it.

The lone honest host in a site of five, at 50% loss, does close when all that begins at once: 9 of 400 seeds, and 4 of
400 once a hostile relay could no longer draw a quarter of a tiny cell's heartbeats. Asking for boosts more often made no
measurable difference there. This is beyond the required limits, and was not measured again with doubled bundles.

## Cost

Real processes without services, on a loaded machine, one run each. Percent of a core, mean and maximum:

| Hosts, sites | 0.3.0 | Now | Last start to all open, 0.3.0 and now |
|---|---|---|---|
| 3, 1 | 0.04, 0.04 | 0.09, 0.11 | 23 and 27 ms |
| 10, 1 | 0.09, 0.10 | 0.10, 0.20 | 30 and 41 ms |
| 48, 4 | 0.15, 0.19 | 0.23, 0.72 | 391 and 419 ms |
| 200, 5 | 0.13, 0.18 | 0.26, 1.5 | 249 and 439 ms |
| 200, 1 | 0.13, 0.16 | 0.22, 1.7 | 0.06 to 0.6 s, and 0.3 to 2.4 s |

The maximum is each cell's first relay, which all others poll. It was 3.3% while witnesses polled it too (b120c58).
