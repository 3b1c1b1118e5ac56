# Guessed values in screening

## Problem

A short number in a request that repeats one of a reply may be a handle, which a replica needs translated, or a length.
The guard resolved that with further runs of the whole session, so a long session such as pgbench's stalled.

## Options

| Option | Result |
|---|---|
| Translate only values of 8 bytes or more | Not built: short handles are documented behaviour of 0.5.0 |
| The screener runs the readings itself (`binding::GuessTrials`), and follows a session literally once a guess has broken it | Chosen. pgbench has no late transaction, and the guard has no state for guesses |

A guess that is followed by a close, or by no reply, counts as a refusal. A line end is no part of a token, which had
broken Redis pools. A handle that may be a length is bound in proofs, but not in screening, where the wrong reading hides a hit.

A bug without an execution filter stays open: no replica tells a benign number that the guess has changed from an exploit that needs the guess.

## Indexing replies

Indexing every reply had halved the throughput of `freight` behind the proxy. Now a session's first 32 replies are indexed
at once, and its latest 128 on demand or at its end. The gain was not measured.

## Pushed data

An MQTT broker pushes other clients' messages, so the live and the replica's replies are misaligned, and their differences
look like tokens. The translated requests were invalid, the replica closed the connection, and each later frame replayed
the history. 900 QoS 2 messages took over 40 s instead of 1.3 s. The first guess, a wait for timers, was wrong.

| Option | 900 messages, one run |
|---|---|
| Learn nothing from replies whose headers differ | 11 s: shifted messages of one type still look like tokens |
| Stop translating a session's binary input once a replay with translations has lost the connection | 1.9 s. Chosen |

`pgbench -c 20 -M prepared` at scale 2 still falls from about 2,000 to 12 transactions a second after an alert. That is no
guess: 127 connections were evicted in 4 s, and each then replayed its history. Probably a back end that waits for a row
lock leaves its input unread, which looks like a full pool of workers. Open.

## Failed fixes up to 0.5.0

Translating every repeated number turned a benign length of 500 into 5,000, and a variant's length into a harmless one. Requiring a hit of the unmodified input was rejected, because each variant behind a real handle would pass.
So a probe shifts the number: if the run still fails, it is a quantity.

| Attempt | Result |
|---|---|
| One shift | It hit the next valid handle, or an odd length that the service refuses. |
| Shift upwards past issued numbers | The service refused a count above its stock, so a benign count was blocked. Searching downwards in a reused replica let a variant pass, so that probe needs a fresh one. |
| A probe that still hits shows a quantity | The replica had closed the connection at an unrelated handle, and hit on a new one. One of 4,000 variants restarted `shipments` in 7 of 9 runs. |
| Every difference of binary replies is a token | A replica's error text was substituted in all later input, which hid variants and blocked benign records. Ignoring such values would lose the session IDs in replies of variable length. |
| Every such difference is a guess, if the lengths differ | A valid ticket was blocked, and a variant passed. |
| Values that look random are tokens | One 4-byte ticket in 20 does not look so, and the status code `91 ff ff ff` does. Padded messages, replies of fixed size and the code 404 needed three more rules. |
| Index short numbers with their field names | It blocked a variant behind a short ID, but gave a replica `Content-Length: 2` for 120. Not kept. |
| Also run the input with the replica's token escaped (b748b8df) | The longer token made a benign query overflow. Undone. |

**pgbench.** After an alert, eight clients completed 3 to 12 of 400 transactions/s, because each request repeated a guessed number by chance and got an isolated run.

| Change | Result |
|---|---|
| A budget for those runs | At most 1 a second in most runs: a missing row's bytes, with a NUL, replaced a balance. |
| Never replace a decimal number so | 6 to 160 |
| No match inside a number; no token from an echo in upper case or from shifted bytes (0d7cf9ed) | 401 of 438, but prepared statements and a seed with rows still stalled. A variant then passed behind an ID in upper case, and the handle 0 counted as padding. |
| Two rules that let long sessions skip | No transaction later than 2 s. Without skipping, prepared statements completed 73 to 87 of 156 to 194. |
| Evict no session whose input a lock delays | 64 to 70, so no gain. |
| After a closure, omit the guesses that had been applied | 1,646 late transactions in one of three runs. |
| Omit all guesses of that session (c7191c97) | 89 to 100% of the rate. But one read of an absent record left another toy's connection with 18 to 20% of 50 commands/s, at 90 ms instead of 1. Without skipping, eight connections completed 6% instead of 64%. |
| Guess again after eight closures without a guess | 97 to 99% for that toy. |

**Why no fix is safe without an execution filter.** Take a live reply of 240 and a replica's of 400. A service that copies `n` bytes and one that copies `n + 400 - reply` behave alike in every replica. The client's 240 is harmless in the first, and an overflow in the second.
