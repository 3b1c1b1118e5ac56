# A running service counted as stopped because of its sockets

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** With 301 ports, or a Multipath TCP listener, its input stayed held. Churn of other UDP sockets caused false stops.
- **Cause.** The selection of listeners failed above 256 ports, the scan did not know the protocol name `MPTCP`, and a read of `/proc/net/udp` skips lines while sockets close.
- **Fix.** The lowest 256 ports are selected and the others reported. The scan knows that name, and keeps an open UDP listener that the table omits.
- **Test.** `selects_the_lowest_of_too_many_ports`, `keeps_a_udp_socket_that_the_table_omits_until_it_connects`, and under `scripts/test-debian-kernel` `finds_holds_and_screens_a_multipath_listener`.
- **Cost.** None known.
