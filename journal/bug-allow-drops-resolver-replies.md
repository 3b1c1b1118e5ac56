# `allow` dropped a resolver's upstream replies

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** dnsmasq with `min-port` answered 0 of 10 queries.
- **Cause.** Every unconnected UDP socket with a port of its own choice counted as a server.
- **Fix.** A socket that sends before it has had input, on a port that is no listener, receives replies from that peer for 30 s.
- **Test.** `KernelOwnership.passes_only_the_replies_to_a_query_from_a_chosen_port`, `holds_the_input_of_a_peer_that_a_listed_port_has_sent_to`.
- **Cost.** Such replies are neither gated nor captured, like those of an outgoing connection.
