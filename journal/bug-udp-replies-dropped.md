# UDP replies were dropped in bursts and after broadcasts

Found by independent model testers at a488f1a: `udp_reply_burst_dropped`, `udp_broadcast_unanswered`.

**Symptom.** Half of a burst of 160 replies was lost, uncounted. A listener on `[::]` answered no broadcast or multicast.

**Cause.** A flow's socket had the default receive buffer, and was read one datagram at a time. A dual-stack socket took the request's destination as the source of the reply.

**Fix.** Every UDP socket of the guard asks for 4 MiB, is read until it is empty, and has its overflows counted from `SO_MEMINFO`. That costs one more `recvfrom` for each reply event. A dual-stack socket also reads `IP_PKTINFO`, and a reply to a multicast has no fixed source.

**Tests.** `relays_or_counts_every_reply_of_a_burst`, `answers_a_broadcast_on_a_dual_stack_listener`.
