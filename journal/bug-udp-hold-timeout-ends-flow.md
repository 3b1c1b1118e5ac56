# One expired datagram ended its UDP flow

Found by independent model testers at a488f1a: `udp_hold_timeout_ends_flow`.

**Symptom.** Newer datagrams were dropped, and the service saw a new client.

**Cause.** A flow had one timer, which destroyed it.

**Fix.** Each held datagram has its arrival time, and only the expired ones are dropped. A flow whose screening has no verdict by then still ends, but its client keeps its source port.

**Tests.** `keeps_the_flow_when_a_held_datagram_expires`.
