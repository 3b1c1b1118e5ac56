# Held-out services

## Problem

The engine was developed against the toys in `toys/services`, so their results say little about a service
that it has not seen. `toys/held_out` has five more, written without reading `src/` and checked only
without the agent (`tests/system/test_toys.py`) before the first run below. They share the traffic
plumbing with the other toys. Their behaviour has not changed since.

## Method

Real processes on one 32-core machine with a load average of 40 to 68 from other work, one run each. The
times show only the order of magnitude.

    tocsin drill --toy NAME --hostile 0.3
    python3 -m benchmarks.protected_load NAME --phases coverage --rate 100 --seconds 2 \
        --variants 300 --requests 3000

The drill has 48 hosts, of which 33 are honest and not infected at the start. The coverage phase sends its
variants at 1,000/s.

## First results, at 443438c

These are the untuned figures. 6 of 10 drills and 5 of 10 coverage runs passed. Every build gave an alert,
and no variant gained control of a host that had a filter.

| Build | Drill | Last host | Coverage: failed benign sessions | Service harmed |
|---|---|---|---|---|
| `reefers` | passed | 464 ms | 0 of 1,057 | no |
| `reefers-hardened` | passed | 1,555 ms | 0 of 1,057 | no |
| `meters` | **32 of 33** | never | 0 of 1,027 | no |
| `meters-hardened` | **32 of 33** | never | 0 of 1,027 | no |
| `archives` | passed | 221 ms | **159 of 712** | no |
| `archives-hardened` | passed | 1,674 ms | **48 of 710** | no |
| `lockers` | passed | 226 ms | **7 of 775** | **yes** |
| `lockers-hardened` | passed | 206 ms | 0 of 779 | no |
| `invoices` | **2 of 29**; 4 more infected | never | **705 of 760** | **yes** |
| `invoices-hardened` | **1 of 33** | never | **598 of 774** | no |

1. **`invoices`: no other host could verify the alert.** The cookie is signed with a key that each process
   draws at its start. The alert held a cookie from one of the origin's replicas as a literal, and no login.
   The origin itself usually reported the bug as not covered. No event on any host showed the failure.
2. **`meters`: one of the audit's variants reached the service**, on the same host in both drills. The
   execution filter ended the process.
3. **`lockers`: 2 of 300 variants passed screening**, and the execution filter ended the service. Sent one
   at a time, 1 of 1,040 passed, and that one was then blocked 40 times of 40.
4. **`archives`: benign sessions timed out** beside the variants. 100 sessions/s is 40% of its peak before
   the alert, and each request starts a shell.
5. **`invoices`: a variant passed screening and crashed the service**, whose bug was not covered. Most
   failed sessions in the table come from a mistake in the method: 100 sessions/s was near or above the
   peak before the alert (53 and 112). At a quarter of the peak, with 25 variants/s, none timed out, but the
   crash recurred and failed 29 of 258.

## After fixes, at 751b1e3

These figures are not untuned: the engine's developers had seen the failures above. 367dcd6 keeps the
request that issued a token, and was developed against `invoices`. 44f7a9d, 7bcff78 and 2b90de0 changed
screening. The method is the same, with a load average of 49 to 113. 8 of 10 drills and 6 of 10 coverage
runs passed. In the coverage runs, no variant gained control or harmed a service.

| Build | Drill | Last host | Coverage: failed benign sessions |
|---|---|---|---|
| `reefers` | passed | 507 ms | 0 of 1,066 |
| `reefers-hardened` | passed | 609 ms | 0 of 1,066 |
| `meters` | **32 of 33** | never | 0 of 1,024 |
| `meters-hardened` | **32 of 33** | never | 0 of 1,025 |
| `archives` | passed | 161 ms | **226 of 727** |
| `archives-hardened` | passed | 493 ms | **127 of 731** |
| `lockers` | passed | 251 ms | 0 of 777 |
| `lockers-hardened` | passed | 188 ms | 0 of 781 |
| `invoices` | passed | 577 ms | **432 of 768** |
| `invoices-hardened` | passed | 423 ms | **471 of 772** |

Every failed session was a timeout. At 367dcd6 and a quarter of each peak, `archives` failed 0 of 355 and
0 of 358 sessions, and `invoices` 78 of 384 and 63 of 390. The `invoices` drills at that commit passed in
2,923 ms and 98 ms. The `lockers` failure was rare, so two clean runs are weak evidence of a fix.

## Open: the `meters` audit

It failed in 6 of 7 drills, always on host-6 with seed 1. Outside the drill, all 2,000 variants that the
audit draws from were sent to one host without harm. A first guess, that the variant in the host's
`input_blocked` event had passed, was unfounded: the audit sends two. An untested hypothesis is that the
allocation has more usable bytes in the screening replica than in the live service.

## The second held-out set

The toys above moved to `toys/services` once the engine had been tuned on them. Their successors in `toys/held_out` first
met the agent at ff691b1. One run each. The drills (48 hosts, 30% hostile) ran on a machine with a load average of 45 to
320. The load benchmark ran on idle 8-core machines, except for `permits`.

| Toy | Drill, ms: plain; hardened | `benchmarks.protected_load`, all phases |
|---|---|---|
| `demurrage` | 73; 54 | Passed |
| `shipments` | 479; 251 | Passed |
| `tachographs` | 179; 428 | Passed |
| `permits` | 1,014; 1,427 | **Failed** 295 and 289 of 300 sessions beside 1,000 variants/s, and 943 of 2,573 in the coverage phase |
| `payroll` | **No alert** | **No filter**, so variants gained control |

`permits` ran on six cores that a build was also using. Its run on an idle machine was void: the clients offered only
X25519, and no session succeeded until they also offered the certificate's curve.

`payroll`'s replicas lacked the converters that `iconv_open` loads. With them (b2d7038) its drills pass, so it is no
longer untuned.
