# Toys on real libraries, and one client for drill and benchmark

## Problem

Version 0.3.0 passed on its own toys and failed on ordinary services. The toys used no third-party
library. Their traffic could not express a token, a second connection or TLS, the drill knew one
toy, and the Python client was too slow to find a peak. The services in `toys/services/` (3e78e98,
a68a825) were written by a model that had not read the agent's source.

## Decisions

**Traffic is written once, in Python.** The drill and `toy-load` read exported sessions (538b2f5).
Porting each generator to C++ would have doubled it. The costs: sessions repeat once a file is used
up, and `--toy` needs the source tree. Freight keeps its C++ generator for the installed package.

**Placeholders are in-band**, so that joining and splitting sessions needs no offsets. One that is
as long as its value keeps length fields correct. A value of varying length inside a counted or
compressed body cannot be expressed. The first chunked encoder cut placeholders in two, and the
`drivers` triggers were then refused.

**Control is observed through a file.** From outside, a crash and an execution filter's kill look
alike. A position-independent toy has no fixed function address, so each toy maps a jump to its
marker function at a printable address, only where `toy-marker.log` exists. As a control, 20
`bookings` variants in observe mode, 10 of them aimed at the marker, left 9 marker bytes and 9
crashes; two connections were reset. Hardened builds, trap instructions and the heap overflow can
only crash, so for them only harm is reported.

**The drill learns bug IDs from a live trigger.** It used to submit an alert that it had built,
which needs the location of the controlling bytes and so knowledge of the protocol.

## Generator capacity

Closed loop, 32 connections, no agent, one 2 s run each; real processes on a loaded machine.

| Toy | Requests/s |
|---|---|
| `freight` | 76,500 |
| `positions` | 51,200 |
| `redis` | 43,500 |
| `bookings` | 14,700 |

The first version reported half the true rate: idle connections kept their timeout timers, which
extended the measured interval.
