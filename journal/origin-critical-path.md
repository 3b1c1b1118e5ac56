# From the trigger to the alert

## Problem

Every host waits for the origin. At 35032918 it made 4 to 17 replays in sequence, and Node's alert had gone from 61 ms to over 300.

`benchmarks/alert_latency.py` times a lone host with real processes. The profiles below came from temporary timestamps in the agent and the worker, one run each, on four cores of a busy virtual machine.

## Roofline

The origin cannot do less than a receiver: one run that shows the violation, and the runs of its proof. That is one for a raw target or a watch, and two if text allows
only 36 random bits for each challenge. The crash report, the guard's reply and the job add three wake-ups, about 1 ms together.

| Toy | Replays before | Now | Least | Their time, ms | Trigger to alert, ms |
|---|---|---|---|---|---|
| `freight` | 4 | 2 | 2 | 0.7 | 3.3 (kernel path) |
| `bookings` | 8 | 3 | 3 | 11 to 17 | 17 to 21 |
| `barcodes-node` | 7 | 3 | 3 | 37 to 39 | 43 to 45 |
| `barcodes-jvm` | 5 | 3 | 3 | 94 to 111 | 99 to 117 |

What remains for the last three is the cost of one replay and its restore. A login costs one more replay to try without it, and one for each of its values:
`permits` went from 8 replays to 5, `drivers` from 13 to 6, `invoices` from 17 to 6 and `portal` from 13 to 9. `customs` has a keyword that is no constant in its file, and still takes 11.

## Changes

Each figure is the phase that the change affects.

| Change | Before, ms | After, ms |
|---|---|---|
| Select configuration values by the input's three-byte sequences, parse without allocations, and omit sources and Node's module data | Node 222, JVM 31 | 2, 3 |
| Search only a library's constants for a word, mapped once, 16 bytes at a time | `portal` 17, `invoices` 15 | 1.2 to 2.4, 2.2 |
| Leave out syntax, lengths and padding, and try likely needed values alone | `freight` 1.9, `redis` 12, JVM 31 | No trial |
| Minimise before the only proof, whose first run is also the last trial | `bookings` 34 (two proofs and three trials), Node 117 | 9.6, 57 to 83 |
| Drop a stale owner from a watch after four entries | Node's two challenges 57 (about 500 stops) | 26 to 29 |
| Challenge a service with generated code with text first | JVM 4 replays | 3 |
| Ask the guard for three suspects first, at peak load behind the proxy | `freight` 34, `bookings` 213 | 1.6, 4.3 |
| The same on the kernel path | 13, 41 | 2.0, 2.5 |
| Let the first eight searches after an unexplained call start at once | `archives` waited 277, `labels` 357 | No wait |

The regression of Node was the first row: 65,535 values of `/usr/share/nodejs`, each in six encodings, for each value of the request. That list was also full, so a configuration file whose path
sorts after `/usr` gave no placeholder.

### The shortcut proved another bug

Minimising before the only proof left nothing to compare that proof with. A script from the tests of 0.5.0 showed the consequence: a request overflowed one buffer for
the opcode `L` and another for any opcode. The filler replaced the `L`, and the alert was for the second bug, while status said that the service was covered.

| Option | Result |
|---|---|
| Compare the two runs' stack pointers and damaged slots | Equal in this case, because one function calls both. |
| Prove the recorded input first, as 0.5.0 does | Two more replays before every alert. |
| Publish first, and analyse the session again afterwards | No delay, but a job would have two findings, and hosts would be exposed until the second alert. |
| Watch the recorded input once, unless its run already names the bug | Chosen. `freight` needs three replays instead of two. If the bugs differ, the ordinary path follows. |

## Result

Milliseconds from the trigger to the alert, old and new alternating, while other work kept the load average near 200 on 32 cores. So they are higher than the profiles.

| Toy | 35032918 | Now |
|---|---|---|
| `freight` | 4.6, 7.8, 6.7 | 4.5, 4.2, 4.7 |
| On the kernel path | 8.2, 7.2, 7.6 | 5.5, 6.0, 4.4 |
| At peak load | 71, 87, 54 | 9.1, 10.5, 9.0 |
| `bookings` | 63, 76, 71 | 27, 28, 23 |
| On the kernel path | 72, 73, 74 | 31, 40, 37 |
| At peak load | 263, 793, 691 | 38, 23, 86 |
| `barcodes-node` | 475, 429, 487 | 53, 55, 53 |
| `barcodes-jvm` | 252, 285, 252 | 208, 189, 177 |
| `redis` | 32, 33, 25 | 11, 10, 9 |
| `archives` (injection) | 184, 102, 64 | 39, 55, 47 |
| `portal` (TLS, login, gzip) | 505, 362, 529 | 243, 285, 294 |
| Held out: `shipments` | 40, 57, 43 | 24, 22, 19 |
| `payroll` | 364, 373, 354 | 213, 133, 193 |
| `tachographs` | 28, 32, 28 | 26, 22, 21 |
| `permits` | 141, 145, 143 | 126, 135, 140 |
| `demurrage` | 40, 125, 186 | 32, 41, 107 |

The held-out toys were profiled with the others, so they are no longer wholly unseen: `permits` prompted the rule for a login of one line.

## Options and wrong guesses

| Option | Result |
|---|---|
| Publish first, and minimise afterwards | Rejected: it publishes client data. |
| Parallel trials | Not built. One thread traces all replicas and makes their TLS handshakes, and each further replica costs idle memory. Usually no trial is left. |
| Skip the first run, and trust the live fault address | Not built. The first run gives the damaged slot for the watch, and shows that this client's own bytes commit the violation. |
| Publish after the first of two challenges | Not built. It would save one replay of three, and an origin whose second challenge fails would have flooded an alert that it cannot prove. |
| An index of the build's words, made at the start | Not needed: searching the service's own files takes 0.05 ms for a word. |
| Discard the suspects' results unless they give an alert | Built first. It replayed them twice. They are now the first job of the ordinary search. |

- The first guess was that replays made Node slow. They took 124 of its 351 ms.
- Minimising first made `portal` slower at first (5 watches, not 1): filler resembles an overflow's target, and each match cost a challenge. An input without a match now gets the watch first.
- Treating 8 repeated bytes as padding left the card number 4111111111111111 in an alert. Padding now has 32 bytes.
- A tester found that UTF-8 and UTF-16 text, escapes, runs of punctuation and binary values had never been overwritten. They are now part of the same trial.
- A trial could keep a script injection but overwrite a word that its challenge needs, and the alert then held the whole original input. After such a failure, each trial now gets a proof.
- The benchmark's benign sessions just before the trigger exposed the exec monitor's wait. An idle service never shows it.

## What stands in the way

- A JVM's replay takes 17 to 20 ms and its restore 12, and a watch twice that. TLS adds 8 to 14 ms for each connection of each replay.
- The first alert is minimised before its proof only while no bug is known, because a variant needs no trial. A second bug costs one more proof.
- A call that equals a designed one still waits up to 0.5 s for the next search of program names.
