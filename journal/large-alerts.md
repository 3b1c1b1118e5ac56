# Large alerts between sites

Simulation unless marked: 768 KiB that do not compress, 8 sites, 10 Mbit/s, 80 ms, 5% loss, as median / maximum of the last host in ms.

## Problem and roofline

1,000 hosts took 7,988 ms (one seed). About 18 downloads shared the origin's link, and no site passed anything on before its check.

One copy is 669 datagrams of 1,254 bytes: 671 ms, or 706 ms with loss. Two crossings, the detection, a check and the filter make 825 ms, and the lease takes about 5% of the link.
Store and forward needs three doublings for 8 sites, 2.2 s, so sites must forward chunks that nobody has checked.

## Design

Compression comes first, because a minimised alert is mostly filler: 768 KiB of it fit one datagram. The attacker chooses the rest, so the simulator's alerts are now random bytes.
The stripe trees follow SplitStream. The sender decides what is lost, from bitmaps, because only it knows the order in which it could send.

| Window of a stream (200 hosts, 8 seeds) | Result |
|---|---|
| Grow by half per round trip until 40 ms of queueing | 1,524 / 2,509. Streams that met a queue first took it for their base, and starved the others. |
| Until a fixed number of its chunks queue (Vegas) | 1,238 / 1,364 |
| Also send the last retransmissions twice | 1,240 / 1,307 |
| Move in proportion to the error (FAST), with a gain of 1; of 0.5 and a larger target | 1,187 / 1,474; 1,179 / 1,279 (kept) |
| Gain 1, without the double retransmissions | 1,359 / 1,593 |
| Gain 1, and the last 6 chunks always twice | 1,255 / 1,576 |

| Final design, 1,000 hosts | Result |
|---|---|
| No hostile host (8 seeds) | 1,299 / 1,619. An earlier build gave 1,192 / 1,271, which was luck: with 200 hosts and 12 seeds it gave 1,253 / 1,569, and the final one 1,216 / 1,337. |
| 30% withhold (8 seeds) | 1,528 / 1,837 |
| 30% `spoil-stripes` (4 seeds) | **7,852 / 10,991**: the old path |
| 75 hosts, 2 Mbit/s, 280 ms: 1 MB at 15% loss; 100 kB at 50% (12 seeds) | 8 to 15 s, from 53 to 166; 5 to 11 s, from 9 to 26 |

Real processes: 32 agents in a drill's WAN on 4 shared cores, from `alert submit` to the last saved filter. The old version took 9,856 ms (one run), the new one 1,898 and 2,037 ms,
and with constant filler 1,468 and 1,690 ms. The checks of so large an alert saturated those cores: with constant filler it had arrived everywhere after 471 ms, of which about 270 were the origin's own check.

## What the stripes did to the old path

- Every site's offers first waited 200 ms for the stripes. Without stripes, three hops then took 3.1 s on fast links. Now only the origin's site waits.
- With 12 offering pairs, one such run then missed a mostly hostile site for 13 s. There are now 18.
- At 50% loss, 3 of 8 transfers of 100 kB took 22 to 25 s. With a floor under the limits on copies, none of 12 took over 11 s.

## Erasure coding

An ideal code turns 5% loss into a link that is 5% slower. `--wan-loss 0 --wan-mbit 9.5` simulates that: 1,068 / 1,175 against 1,187 / 1,474 with the same window, and 1,179 / 1,279 with the final one.
So a real code could gain at most a tenth, and would add a library. I measured that bound and built no code.

## Hostile collectors

One collector fetched all stripes of its site, and only a whole stripe had a hash. So a hostile one cost its site, and every site below it, the fast path.
The figures are ms to the last host, with 200 hosts and 30% hostile, clustered by site. The rows are cumulative.

| Design | Hostile collectors fetch only their own stripes (`spoil-stripes`) | Each fetches a whole copy (`hoard-stripes`) |
|---|---|---|
| Before (9 seeds) | 4,400 to 8,400 | Not measured |
| A Merkle path in each chunk. All eight collectors share over the LAN, and more of them fetch a stripe that lags (120 hosts) | | 4,000 to 4,500 |
| A fetcher stops as soon as another is ahead (120 hosts) | | 3,700 to 4,500. Fetchers yielded to each other, and none was left |
| Fetchers divide the chunks instead, by remainder | | 2,700 to 11,100 |
| By rendezvous hashing. Other sites are asked only after a stall | 1,700 to 2,300; 5,200 if a site has no honest collector | 3,400 to 15,400 |
| 16 collectors | 1,800 to 2,700 | 3,500 to 17,500. On 2 Mbit/s, 1 MB took 18 to 101 s without any hostile host |
| A site's fetchers share one stream's queue and stop again. Slow links count only stalls, and a cancelled stream keeps its state (kept) | **Median 1,955; 14 of 15 seeds under 2,200; one 3,623** | **3,000 to 5,500** (6 seeds) |

At first the simulated attacker was the one of the last column by accident: it ran the honest code and got no chunks from its accomplices. I spent three designs on it before I saw that it cannot be beaten.
A link carries under four copies in 3 s, and five hosts that each claim to be the only honest one look alike. `spoil-stripes` again does what it did before, and the stronger attack has its own name.
The seed of 3,623 ms has a site with 2 honest collectors of 11. With 1,000 hosts, three seeds took 1,808 to 2,467 ms.

| Cost elsewhere | Before | After |
|---|---|---|
| No hostile host | 1,216 / 1,337 (above) | 1,300 / 1,419 (9 seeds): paths take 4% of each chunk |
| 30% withhold | 1,528 / 1,837 (1,000 hosts, above) | 1,790 / 2,755 (6 seeds): a silent collector costs a review of 250 ms, not 50 ms |
| 30 sites, 120 hosts (6 seeds) | 1,454 to 2,194 | 1,639 to 1,815 |
| 2 Mbit/s, 280 ms: 1 MB at 15% loss | 8.8 to 13.7 s (6 seeds) | 8.6 to 11.4 s (12 seeds) |
| The same, 100 kB at 50% loss (6 seeds) | 3.5 to 10.7 s | 3.1 to 5.0 s |

A signature on each chunk would have been simpler than the paths, but would cost each collector about 35 ms of CPU time (calculated).
Erasing a cancelled stream made one transfer take 44 s: its successor probably took the old copies for its own, measured a round trip near zero, and kept the smallest window.

Forgeries can still use up a site's two transfers. Nobody can tell a large forgery from a true alert before it has arrived.
