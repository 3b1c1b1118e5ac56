# Windows: a port's second IPv6 socket failed to bind

- **Found by:** A developer, while adding routes for IPv6 sockets.
- **Symptom:** A service that needs two IPv6 sockets on one guarded port exited during its start.
- **Cause:** `ServiceHooks::assign_address` moved both to `::1`, the only IPv6 loopback address.
- **Fix:** If another address holds `::1` on the port, the socket gets an IPv4-mapped address in 127.2.0.0/16, and the thread
  first clears `IPV6_V6ONLY`. The port is the same, so a replica's network filters are too. Tested under Wine only.
- **Cost:** That socket sees its clients as IPv4-mapped loopback addresses.
- **Test:** `test_service_with_two_ipv6_sockets_on_a_port_starts`, `test_client_reaches_a_second_ipv6_socket` and
  `test_overflow_behind_a_port_with_both_families_is_proved[second-ipv6]`.
