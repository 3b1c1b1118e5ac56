# Framing and long sessions

## Problem

Screening replays a session from its start, but connections live for days and memory and replay time
are bounded. A framing can also be wrong for a service, and must not then reject benign input.

## Framing

Rejecting an oversized or malformed frame would block input without a proof. Instead such input
becomes fragments or stream chunks, which are judged with all that precedes them. A wrong width or byte
order usually decodes to a huge length, so that mistake degrades to `stream` without a delay.

## Retention

| Option | Assessment |
|---|---|
| Close a session that outgrows the log | Fails benign clients. |
| Stop screening it | An exploit needs only padding. |
| Screen the held frame alone | Misses exploits that need a log-in or several requests. |
| Head and tail, cut at request boundaries | Chosen. docs/guard.md states where it is wrong. |

The first version had two faults, both found by reading and now tested:

- Joining head and tail can form an exploit from benign requests, and the next frame was blamed. The
  history is now screened alone before a frame of a truncated session or a UDP flow is blocked.
- If the replica ended during the history, the held frame passed without being read. It is now
  screened again with less history.

## Cost (real processes, heavily loaded machine)

Replay time grows with the history. On one persistent connection just after an alert, a screened
request took 0.1 to 0.4 s on freightd and up to 2 s on trackingd. A draft test that sent 1,000 such
requests missed replies at a load average near 2,000, probably by its 20 s timeout: shorter reruns
showed no blocked request. The committed test builds its history before the filter arrives, so it does
not cover that cost.

At first the trace of a long trackingd session reached its limit before the held request, so nothing
was learned: 115 of 391 requests were screened. With an extra, shortened trace for learning it was 59
of 872. On freightd the last measurement had every one of 216 requests screened, which is unresolved.

A default of 32 frames instead of 256 would shorten replays, but a few dozen filler requests could then
hide the start of an exploit. A missed variant is worse than a slow request, so the limit stays.
