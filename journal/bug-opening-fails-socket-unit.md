# An opening failed a socket unit with Accept=yes

Found by an independent model tester of this version.

**Symptom.** 216 of 280 held clients were reset, and the socket unit ended with `trigger-limit-hit`.

**Cause.** systemd accepts at once, so the backlog shows nothing. It refuses clients beyond `MaxConnections=`, and fails the unit beyond `TriggerLimitBurst=`.

**Fix.** The loader publishes both limits, and `AcceptLimiter` counts the port's open connections and spaces the releases. The first version allowed half of the connections, and a review showed that a unit at two thirds of its limit then never recovered.

**Tests.** `test_held_clients_exceed_no_limit_of_the_socket_unit`.

**Cost.** With systemd's defaults, at most 86 clients a second are released. `MaxConnectionsPerSource=` is not considered.
