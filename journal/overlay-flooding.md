# Flooding and check scheduling

Figures are simulation unless they say otherwise: 1,000 hosts in 8 sites, 80 ms, 5% loss, as median /
maximum. `python3 -m benchmarks.run_simulations` repeats the tables.

## Verify before forwarding, or forward first

Forward-first sends an unchecked alert through the relay queue, under its per-origin budgets. Five seeds.

| Conditions | Verify first (ms) | Forward first (ms) | Checks, verify first | Checks, forward first |
|---|---|---|---|---|
| 2 ms checks | 85 / 86 | 77 / 78 | 998 | 998 |
| 50 ms checks | 324 / 326 | 125 / 126 | 998 | 998 |
| 2 ms, 30% mixed hostile | 98 / 129 | 104 / 127 | 4,480 | 24,946 |
| 50 ms, 30% forging | 813 / 914 | 1,383 / 3,051 | 1,873 | 16,825 |

Verify-first is the default: the alternative misses 3 s under the attack that matters. It stays behind
`forwards_before_verifying`.

## Push, or announce and fetch

50 Mbit/s uplinks, three seeds. Cells are the median time in ms and the largest site's WAN MB.

| Alert | Push | Fetch at once | Fetch after a random delay |
|---|---|---|---|
| 256 B | 87, 1 | 171, 1 | |
| 4 KiB | 131, 2 | 194, 1 | |
| 16 KiB | 262, 5 | 335, 2 | |
| 64 KiB | 688, 18 | 781, 12 | 819, 3 |
| 1 MiB | 5,757, 1,398; 137 gate closures | 6,213, 946; 209 closures | 7,884, 21; none |

I expected fetching by itself to save most of the bytes. It does not: all 64 gateways of a site fetch
before any has the alert. The delay is what saves them. Alerts up to 32 KiB are pushed. No design gets
1 MiB across lossy links within 3 s.

## Wasted checks

A budget per peer looked sufficient and was not. With 1,000 hosts on 32 cores a host has 45 ms of CPU
per second, and about seven forgers among its 48 links.

| Step | Result |
|---|---|
| Per-peer mutes only | 22,605 checks in 2 s. On 32 shared cores 26.7 s, and every gate closed. |
| Shared budgets for repeated failures, unchosen peers and other builds | 6,916 checks |
| Overlap checks after 500 ms, not 60 ms; retry hangs at random times | Real processes, 250 hosts on 8 busy cores: from 7.6 and 5.9 s to 3.4 and 3.5 s. Each overlap had started a worker. |
| Single-sender alerts wait 250 ms after a wasted check; a repeated claim gets the slow budget | From 5,859 to 3,787 checks, but the last host went from 87 / 127 to 181 / 332 ms. Real, one run: 1.8 s. |
| That wait is ten times the wasted check, up to 300 ms | 4,480 checks, 98 / 129 ms. Real, one run: 2.6 s. |

The real runs shared the machine with other work, and the verifier changed between them.

## Relay amplification

Signed forgeries that claim another build cannot be refuted, so honest hosts relay them. At first they
made each host send 450 messages per second. A record that the check queue had refused was fetched
again from all 20 peers, and repeated origins were relayed at 8 per second. Fixing both cut 683,000
messages to 220,000. With 10,000 hosts relaying was still two thirds of all messages, so fleets over
2,000 hosts relay one first alert per second. That gives up 3 s on relay-only paths under this attack.

## Three checks on mixed builds

A patched host sees 300 variants from honest origins exactly as it sees 299 forgeries and one true
alert for its own build. A fixed cap therefore breaks P2, and no cap breaks the target. I rejected
sampling by estimated cohort size on paper, because hostile hosts can inflate the estimate. The hosts
that can tell are those with the claimed build, so they set a signed `contested` flag. Without forgers
the maximum is 3. With 30% hostile, 95% patched and 2,000 variants it is 5 / 10. A first version allowed
three checks per claim, which gave 6 with two vulnerable builds.

## Share of detecting hosts

Infections in the 90 s after the first detection, three seeds.

| Detecting | 0.1% | 1% | 10% | 50% | 100% |
|---|---|---|---|---|---|
| With flooding | 1 / 12 | 1 / 2 | 0 / 1 | 0 / 0 | 0 / 0 |
| Without | 581 / 817 | 855 / 936 | 828 / 862 | 392 / 475 | 0 / 0 |

At 0.1% there is one detector, and the worm can take well over 30% of the fleet before it meets it. The
last host then took up to 6.2 s.

## 40,000 hosts

60 sites, 2 ms checks, three seeds: 133 / 135 ms, and 336 / 611 ms with 30% hostile. On a busy 32-core
machine a run took 29 s, and 84 to 175 s with hostile peers, which misses the goal of one minute.

## Bounding what forgers cost

Simulation: 2,560 hosts on 16 machines with 8 cores, the slowest at half speed, in six sites, 80 ms and 5% loss, with
0.3.0's costs. 30% are hostile for 4 s, and the trigger comes after 2 s. With hostile hosts that only withhold, seed 1
takes 270 ms and 1,791 checks.

| Last host in ms, seeds 1 to 3; checks of seed 1 | No hostile hosts | `forge` | `mixed` |
|---|---|---|---|
| Verify first (kept) | 319, 346, 332; 2,559 | 319, 346, 357; 3,653 | 501, 439, 602; 10,148 |
| Forward first, on the WAN hop only | 335, 359, 341; 2,559 | 537, 542, 533; 5,242 | 896, 813, 1,027; 11,481 |
| Share each forger's first refuted claim | | 7,975, 5,557, 2,498; 48,309 | 9,922, 6,320, 2,596; 51,583 |

Both losers are in f73471e. A forger reaches only its neighbours and partners, and each host refutes about one forgery.
Shared evidence makes every host check every forger, to mute hosts that could never have reached it. All six runs
failed. Even free, perfect sharing could gain only the 49 ms between `forge` and `withhold`. Forwarding first gained up to
20 ms for the median host without hostile peers, but every host then signs, and the last host waits for a core.

The real amplifier was `forge-relayed`. A host forwards two such records per second, but fetched and verified all that
its 40 neighbours offered, and sent each of them an offer for each record. It now fetches only what a queue can soon use,
and offers a backlog every 4 s (59c6af2). The two were not timed separately.

| Seed 1 | Before | After |
|---|---|---|
| `forge-relayed` | 8,806 ms, 17 closures, 77,000 messages/s | 521 ms, none, 53,000 |
| `mixed` | 79,000 messages/s | 61,000 |

On real machines, with `mixed`, I could not see a gain: they stayed about 50% busy under the attack. One gap remains.
The limit on fetches exempts a build that a neighbour reports, so that a rare build's alerts are never dropped, and a hostile
neighbour can report a false one.

In a rehearsal, one host that closed refuted 75 forgeries, and no other more than 24. Closure lifted the limit on chosen
peers' alerts for other builds. After three refutations the limit now stays, unless a witness lists the alert.

`forge-hanging` first took 3.9 s with 13 closures. That was the simulator, which ran retries at normal priority, unlike
the worker. As idle work they give 361 ms. That is optimistic, because a retry also starts a second worker.
