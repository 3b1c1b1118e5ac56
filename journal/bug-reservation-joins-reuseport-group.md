# A port's reservation received a steered UDP service's datagrams

Found by an independent model tester.

**Symptom.** With `SO_ATTACH_REUSEPORT_CBPF`, datagrams for socket 0 vanished and those for socket 1 reached socket 0. This was a regression of the port reservations.

**Cause.** The reservation was member 0 of the service's `SO_REUSEPORT` group.

**Fix.** Such sockets are bound to the loopback interface, which gives them a group of their own.

**Limit.** It needs Linux 5.7 or `CAP_NET_RAW`.

**Tests.** `has_index_1_for_a_steering_program`.
