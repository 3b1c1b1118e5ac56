# One listener used up the sessions of the others

Found by independent model testers at a488f1a: `udp_flows_starve_tcp`, `udp_second_listener_evicts`, `udp_active_flow_evicted`.

**Symptom.** 273 new UDP clients a second stopped the TCP port. A second UDP port kept one flow. A flow that only received was evicted first.

**Cause.** The limit was per service, but each UDP listener evicted only its own flows, in the order of their last input, and TCP could evict none.

**Fix.** `SessionCapacity` keeps one order of flows for the service, by activity in either direction. Any new session evicts from it, and TCP listeners leave each other a minimum share.

**Tests.** `tests/guard/linux/listener_isolation_test.cpp`.
