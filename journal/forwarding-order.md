# Forwarding order, and the last few hosts

Simulation unless marked: `tocsin simulate --hosts 1000 --sites 8 --wan-rtt 80ms --wan-loss 0.05 --infected 0`, as median / maximum of the last host in ms.
*Hostile* adds `--hostile 0.3`. *Slow* adds `--check-padding 50ms`. *Fast* sets the costs that the product aims at:
`--detection-cost 3ms --check-cost 1.6ms --derivation-cost 1.5ms --fsync-time 1ms`. The old version is 35032918.

## Roofline

Detection, one crossing with its jitter, one check and the filter: 51 ms fast, and 130 ms slow. Each further check in sequence adds 1.6 or 52 ms, and each further crossing 42 ms.

| Conditions | Old | New |
|---|---|---|
| Fast, hostile (12; 20 seeds) | 59 / 113 | 57 / 61 |
| Slow (8 seeds; "old" is `--verify-first`) | 282 / 283 | 131 / 132 |
| Slow, hostile (12; 20 seeds) | 360 / 574 | 240 / 284 |
| Default costs, hostile, 50,000 hosts in 600 sites (2 seeds) | The fleet did not open | 205 and 211 |

Real processes, 64 agents in 8 sites on 4 cores of a saturated machine, with checks padded to 200 ms, alternating: 1,263, 858 and 893 ms for the old version, and 801, 777 and 1,982 ms for the new one,
which also has other changes. That is too noisy to confirm the gain.

## Both orders

The old switch relayed every unchecked alert, and took 3 s under forgery ([overlay-flooding.md](overlay-flooding.md)). The new one passes on only the alert that a host is checking.
Slow checks, 8 seeds, before the last row of the next table:

| Hostile hosts | Verify first | Forward first | Checks per host |
|---|---|---|---|
| None | 282 / 283 | 131 / 132 | 1; 1 |
| `mixed` | 337 / 538 | 240 / 253 | 4.6; 5.2 |
| `forge`, starting with the trigger | 759 / 821 | 755 / 780 | 2.4; 2.5 |
| `forge-unchecked` | Not run; they would be ignored | 285 / 335 | 3.0 |
| `collude` | Not run | 325 / 379 | 8.5 |

Forward first is the default, and `forward_before_verifying = false` keeps the other. **Its gain is not robust:** one host that sends an unchecked forgery after each pause switches it off.
I found no design that is. Each host is exposed to as many one-time forgers as can reach it without a check, and a true alert's first copy looks like theirs.

- Origin signatures give each forger one shot at the whole fleet. 300 forgers then have more shots than an outbreak has seconds.
- A certificate of 8 of the origin's 16 partners is hard to forge, but collecting it costs two more crossings, which is more than the checks.

## Each change

Slow and hostile, 8 seeds unless marked, in this order.

| Change | Result |
|---|---|
| Old | 400 / 565 |
| Pass on after 5 ms; pause after a failure; offer over repair links after 20 ms | 363 / 576. The pause was always on: neighbours are replaced, so some forger was always new to some host, and its forgery reached everybody. |
| After a forgery, require two vouchers; more copies from the origin's neighbours | 265 / 313 |
| No rate-limited check while a vouched alert waits | 265 / 301, and 5.2 checks instead of 5.6 |
| An alert with one sender waits 1/16 of a check. In the same step hostile hosts stopped passing unchecked alerts on, which had flattered the rows above. | 279 / 286 |
| Four times the WAN copies from the first host that passes an alert on | 278 / 289. My guess of a second crossing was wrong; removed. |
| Rank an unchecked copy as two vouchers | 240 / 253. A garbler that answered the true alert at once had been checked first. |
| No wait after an isolated forgery (20 seeds) | 240 / 440 to 266 / 290; fast: 58 / 86 to 57 / 75. The idle slot had kept the next garbler out. |
| A wait of one check instead of ten (20 seeds) | 240 / 284; fast: 57 / 61 |

The rest of the slow tail is a host that is checking a forgery when the alert arrives, or two in a row. Removing it needs a worker that can abandon a check.

## Many sites

With 3,000 hosts in 60 equal sites and 30% withholding, the median host went from 124 to 85 ms with more copies from the origin's neighbours, and to 82 with 24 copies for each site from the origin's whole site. The
last host stayed at about 130: 20 honest hosts have 200 partners, so some site needs a second crossing. Sending from the origin to every site was not built. It lets every hostile host
reach every site, so it would have to use the pause above, and sealing 1,200 datagrams takes 180 ms of key derivations.

In a site that is 60% hostile, one host in 3,500 has no honest neighbour. That fits the 12 hosts of 40,000 that waited up to 827 ms for repair, which now comes after 20 ms.
It costs 5 more messages for each host (17 to 22). One host in 200,000 of such sites has no honest repair link either, and still waits 700 ms for a hint. I did not repeat the run of 40,000.

## Wasted checks

Of 6.2 checks per host in the first 2 s of `mixed`, about 2.3 were relayed forgeries for other builds and 1.8 were each forger's first alert to a neighbour. Passing on adds about one.
A host with 20 neighbours of its build now checks relayed alerts four times less often once it has seen a forgery. Slow checks went from 5.2 to 4.7 (8 and 20 seeds).
Overall that is 5.9 fast and 4.7 slow, against 6.1 and 5.5: little. A first alert cannot be told from a true one without its check.

## Reopening among forgers

With 10,000 real agents, restarted hosts had the filter at once but served only after 17 s. In a simulation of 300 hosts it took 6.4 and 7.5 s.

| Change | Last of 30 restarted hosts, s |
|---|---|
| Suspect liars after refuting eight origins' relayed claims, not after 64 checks | 2.7 to 10.2 |
| Also skip other builds' relayed claims while suspecting (removed) | 2.5 to 8.4 |
| Instead, a flooded witness states the hash of its verified claims | 1.6 to 2.4 |

I first blamed the checks. The cause was the witnesses' reply budget of 400 bytes/s each: forgeries changed every root about once a second, and each root that arrived postponed the opening.
The last row was measured only together with the first. It helps only where host and witness have verified the same claims, or the witness none.
