# An opening overflowed the listener's backlog

Found by an independent model tester at 0c3dafc4.

**Symptom.** After a cut of 10 s, 410 of 1,000 send-and-close messages arrived, and no client saw an error. Other clients hung for up to 25 s.

**Cause.** Every held SYN was released at once, with all its retransmissions. The listener answered with SYN cookies, and then dropped the acknowledgements.

**Fix.** `DeliveryQueue` keeps one SYN for each client, and releases as many as the backlog has room for beside the handshakes in progress. The kernel queues new SYNs behind them. A detachment is paced by the loader. See [the design](held-input-release.md).

**Tests.** `paces_connections_by_the_backlog_and_the_handshakes_in_progress`, `paces_connections_at_the_detachment`.

**Cost.** A release admits at most one backlog of clients for each round trip. 1,500 clients of a forking server with a backlog of 128 took 0.8 s.
