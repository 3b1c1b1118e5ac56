# `allow` dropped a resolver's upstream replies

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** dnsmasq with `min-port` answered 0 of 10 queries.
- **Cause.** Every unconnected UDP socket with a port of its own choice counted as a server.
- **Fix.** A socket that sends before it has had input, on a port that is no listener, receives replies from that peer. The first version had no end while the socket kept sending, and a model reviewer showed that a server's ninth port with heartbeats escaped the gate. Now a port that the loader's scan has found is never a client's, and queries end 10 s after a socket's first.
- **Test.** `KernelOwnership.passes_only_the_replies_to_a_query_from_a_chosen_port`, `holds_the_input_of_a_peer_that_a_listed_port_has_sent_to`.
- **Cost.** Such replies are neither gated nor captured, like those of an outgoing connection. A server port that opens after the start and sends first is open to those peers for up to 20 s.
