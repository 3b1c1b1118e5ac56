# Deploying in front of Debian's Redis and nginx

Until this work the main job had run only on toys that the agent starts itself. The question was what
breaks with real servers, their own units, and an operator who follows the manual.

## How to test the units

| Option | Result |
|---|---|
| Rewrite the examples' paths and ports for a loopback cluster | Not built: it would test other files than those that users copy. |
| Install the package on overlays in private namespaces, and apply each unit's commands, user and capabilities | Chosen for the test suite (`tests/system/packaged_host.py`). It needs root and ignores the units' hardening. |
| A debootstrap image in QEMU, with systemd and Debian's 6.1 kernel | Run twice outside the suite, about 3 minutes each under software emulation. |

The second QEMU run executed the worked examples as docs/deployment.md prints them. With all hardening
active it passed: `service test`, protected mode, the 403, an agent restart and a package reinstall on
one connection, a crash that became a filter, a killed guard, and removal.

## Faults found, each now with a test

- `alert verify ID PROGRAM` ran the program without arguments if the service had its own unit, and
  ended only after 90 s. The candidate now inherits the running build's command and files.
- Removing the package left the wrapped units unable to start. Removal is now refused first.
- `fleet status` counted any saved filter as protection, also one from an earlier outbreak. It now
  compares counts with the asking host, which works only for hosts with the same build.
- A detached guard kept `gate open` across an agent restart, while the status showed no override.
- In observe mode, an exploit that only screening would stop left no event with the attacker's address.

## The main job on Redis with the toy module

Real processes, `python3 -m benchmarks.redis_outbreak`. Other jobs kept the 32 cores at a load average
of 130 to 1,300, so the figures are pessimistic and noisy.

It worked at the first attempt. All eight kinds of variant were stopped, among them inline commands,
MULTI and EVAL. The filter had no blocking condition, so screening stopped each of them.

With 24 hosts the last filter was saved after 217, 267, 288, 312 and 314 ms (the origin: 55 to 99 ms).

Thousands of SET requests per second, 50 clients, random keys, 50,000 requests, three runs:

| | Unpipelined | Pipeline of 16 |
|---|---|---|
| Without the guard | 35, 36, 54 | 286, 272, 641 |
| Before the filter | 25, 20, 39 | 355, 237, 455 |
| First run after the filter | 13, 16, 9 | not finished in 20 s |
| Second run after the filter | 16, 21, 33 | not finished in 20 s |

Unpipelined SET, GET and INCR were learned in 104 to 134 screened frames, and then none was screened.
Pipelined batches were not learned: about 10 batches, or 160 requests, passed per second. A 375 KB value
took 5.5 s, and a 2.3 MB value got no reply within 12 s.

## The report

The page is static HTML with inline SVG and a policy that forbids scripts. A charting library would add
zooming, but the page shows an attacker's bytes, and the same SVG serves the manual. Protection took
under a tenth of a drill's time axis, so a second panel magnifies it.
