# Scheduling a flood of variants

## Problem

Beside 1,000 variants/s, 100 benign sessions/s had no failure on 20 of 27 toys, and on 9 if both came from the same
addresses. The guard ranked input by address and frame size only. Every variant spoiled a round of the shared replica,
waited while holding a worker of the live service, and was then blocked on the evidence of a reused replica.

Figures are from real processes and `python3 -m benchmarks.protected_load`, with the agent and the service on 4 cores, and
from single runs of 2 to 6 s. Unless "nodes" (8-core virtual machines) are named, those were reserved cores of a busy machine,
and the load had two more. Peaks varied by a third between runs, and the screener became cheaper meanwhile
([replica-run-cost.md](replica-run-cost.md)), so small differences mean nothing.

## Design

- `RiskModel` ranks input by content. Probable exploits run in isolation first, so they cost one run and spoil no round.
- Only a fresh replica blocks. It manages 10 to 280 runs a second, so most of a flood is shed and counted as such.
- `FloodControl` turns the delays of other input into a risk above which input is shed, and into a window for new
  connections from attacking subnets (`AdmissionQueue`). A connection outside the window has cost no handshake or fork.
- Where the flood shares the clients' addresses and shedding is not enough, input unlike every exploit skips screening.
  The design forbade that for attackers' addresses. It can cost one restart, because a live hit ends it.

## The model

Logistic regression with AdaGrad on hashed field lengths, words, punctuation and trigrams: 1 to 6 µs a frame. Simulation:
1,000 benign sessions, then 5,000 unsegmented variants beside 500 benign sessions.

| Toys | Variants ranked benign | Benign sessions with a frame ranked as an exploit |
|---|---|---|
| spooler, archives, labels, seals, tariffs | at most 0.1% | at most 0.6% |
| bookings, docks, dispatch | 0.9 to 2.7% | 7 to 12% |
| Compressed: scans, portal, invoices | 1.1 to 6.1% | 29 to 33% |

Near misses sometimes outrank most variants, so untried input is shed only as delays grow.

## Each change

Failed benign sessions; "same" and "other" name the variants' addresses.

| Change | Before | After |
|---|---|---|
| Ranking, shedding of waiting input and the window; spooler, same | 154 of 200 | 35 of 300 |
| Shedding on arrival (806314a); spooler, same | 35 of 300 | 0 of 300 (nodes: 9) |
| Handshake latency as a congestion signal; seals, other | 57 of 300 (nodes) | 0 of 300 |
| A delay target of 250 ms, not 50, for shared subnets (f5c8275); seals, same | 17 of 400 | 1 of 400 |
| Mean latency as a signal (a4c6203); labels, other | 101 of 400 | 0 of 400 |
| No skipping for a subnet that starts with exploits (9651adf); docks, other, a quarter of its peak | 2,775 of 7,135, and restarts | 316 |
| Prechecking at a lower risk while rounds are large (099edd3); the same | 316 | 22 |
| Throttling only the most probable exploits; invoices, same, 300 variants/s | 291 of 600 | 80 of 600 |

Skipping in a flood gained nothing measurable until the delay target was raised, and was not measured alone after that.

## What failed

- CoDel's minimum latency missed a queue that only the requests that start a shell were in.
- A window that shrank at every interval fell to its minimum before the first reduction had taken effect, and then
  left the host idle for a second.
- Adding the address's reputation to the risk before deciding to skip let variants from clean addresses through.
- A flood's own logins make its busiest address clean within 120 ms, before its first exploit has been attributed.
- The backlog of a restarting service looked like an overload, so the queued variants skipped (7cb1671).
- Ending all skipping at a live hit, and awaiting timers from then on, left bookings at 159 requests/s for good.
- The benchmark's one generator process could not make a flood's TLS handshakes. It also ran the coverage phase after
  the benign addresses had been marked as attackers.

## The remaining failures

A variant's connection, login and earlier requests are those of a benign session. From a shared address, no rule can refuse one
and serve the other, so the host must serve them all. The phase `attack_patched` sends the flood to the patched toy without an
agent: archives then has a p99 of 0.4 to 1.5 s, so the flood is about its whole capacity. Elsewhere the limit is Tocsin's cost:

- labels peaks at 1,200 requests/s under supervision, before any alert, and the flood's harmless requests are about as many.
- dispatch has eight workers, of which long-lived clients hold four, and each screened frame holds one for longer.
- portal and invoices peak at about 900 sessions/s behind the guard. Their bodies are compressed, so each variant also needs
  a replica run with its login.

Nodes at 8a964ea, `--tls-group X25519`, same addresses: failed sessions of 500. The other 23 toys had none at 1,000 variants/s.

| Variants/s | dispatch | spooler | archives | interchange | labels | docks | invoices | portal | bookings | bookings-route |
|---|---|---|---|---|---|---|---|---|---|---|
| 1,000 | 97 | 2 | 27 | 99 | 287 | 4 | 358 | 408 | 2 | 328, and a restart |
| 500 | 12 | 0 | 52 | 0 | 1 | 0 | 128 | 404 | | |
| 250 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 374 | | |

Ten more runs of bookings-route had no restart, and nine no failure. With `skip_screening = "never"` all of eight runs had 1 to 29.

portal failed even at 100 variants/s. Variants that awaited a fresh replica held all 64 of its threads, and with no reply there
was no delay to measure. Counting 24 waiting confirmations as a flood took it from 337 failures of 500 to none, at 250 variants/s.

I first blamed its 1 MB requests, because in one run they timed out and the next phase began with a stall of several seconds.
That did not recur in five runs, and I did not find its cause. Short sessions now run in isolation while the shared replica stalls.
