# The guard in floods and across restarts

All figures are from real processes on reserved cores of a busy 32-core machine, and are single runs unless
they have a range.

## A variant's cost

Beside 1,000 variants/s, seals failed 190 of 200 benign sessions while the four cores were 66% idle. The guard's
one thread spent 90% of its time in libcrypto, on two full handshakes for each variant.

46903c6 defers the connection to the service until the first input has passed, and resumes TLS 1.3 towards the
service. 3168e51 moves handshakes to four threads. They were measured only together: the peak before the alert rose
from 3,604 to 5,441 requests/s, and 105 sessions failed. The cores were then saturated, with libcrypto taking 25% in
the guard, 22% in the screeners and 23% in the service and its replicas.

- Deferring always would put the service's fork or handshake after screening instead of beside it, so it applies
  only for 10 s after a block. It saves nothing for a variant that follows harmless input.
- TLS 1.2 resumption needs no public-key operation, but all clients would share a session ID, which some servers
  take for an identity. Not built for the live service.
- An OpenSSL server that verifies peers without a session ID context issues tickets and then fails on them. One such
  failure turns resumption off.

## Resending after a crash

A reset does not prove that a request was unread: the kernel also sends one after a partial read.

| Option | Outcome |
|---|---|
| Send only after the service has accepted | Not built: polling for each connection, and a deadlock with `TCP_DEFER_ACCEPT` |
| `sock_diag` destruction events | Not built: every socket of the host would pay |
| The supervisor always holds the listener | Not built: a service could no longer close and bind it again |
| The supervisor takes the sockets at the fatal stop and marks them; the guard asks how much was read | 7d461cc |

Across its first alert Redis then lost 33 sessions, about the number of its established connections, against some
540 earlier. A SIGKILL from outside and `exit` have no signal stop. `PTRACE_O_TRACEEXIT` would cover them, but every
wait for a task would have to handle its stop.

## Throughput on one core

2eecd4b, 100 filters, median (range) of three alternating rounds of 1 s, in CPU us per request.

| Target | Small | 60 KB |
|---|---|---|
| HAProxy, 256 KiB buffers, no splice | 27 (25 to 37) | 64 (53 to 72) |
| No filter | 23 (19 to 25) | 79 (64 to 98) |
| Skipping screening | 24 (22 to 25) | 69 (62 to 77) |
| Screened | 49 (48 to 68) | 213 (206 to 247) |

A proxy makes two loopback sends for each request, and a replica on the same core adds two. So screened input is
limited to half of a proxy's rate, and small requests are there. Large ones also cross the screener's channel, which
puts their limit near 160 us.

The earlier third of HAProxy's rate (13,390 requests/s here) was probably an artefact: the profile just after the
triggers was two thirds workers. The echo toy's bugs had no call frame information, so no execution filter covered
them, they were checked again, and no input could skip screening.

## Many filters

2eecd4b sends the supervisor only the new execution filter, and updates a sum of hashes instead of hashing the set. No
gain was established: 10,000 alerts without execution filters took 353 s at a load average of 20 to 60. Before it, half of
the profiled time was screeners, which restart for each filter. With an execution filter for every bug, each restart
also patches every function: the first 100 alerts took 6 s, and the tenth hundred 27 s.

The guess that running screeners need updates was wrong: a new bug crashes the replica, so another one starts anyway.
Profiles showed two other causes. Single runs of real processes, on six reserved cores of a busy machine:

| Cause | Change | Before, s | After, s |
|---|---|---|---|
| Each function cost two injected system calls and a page. | Neighbouring trampolines share pages and one mapping. | 500 covered bugs: 56 | 23 |
| The guard stopped its screeners for every filter, even one without checks. | A new filter restarts them only if the agent says so. | 800 bugs, 100 covered: 30 | 9.6 |

At 7bc871c, 10,000 alerts took 89 s on 32 idle cores. A filter with checks still restarts the screeners.

`benchmarks.agent_footprint` then seemed to hang. Since fleet queries use datagrams, an absent host refuses nothing,
so `fleet status` over 40,000 absent hosts lasts until its timeout of 2 minutes. The benchmark now asks the live site.
