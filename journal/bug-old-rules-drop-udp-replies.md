# A dual-stack UDP service answers nobody with the routing rules of 0.4.0

- **Found by** a model tester at b314f41. A regression against 0.4.0.
- **Symptom.** Behind a transparent `[::]` listener, even IPv4 clients got no reply, and status was healthy.
- **Cause.** The socket is now bound to the loopback interface, so its replies need the `oif lo` rules. Nothing checked
  them.
- **Fix.** If the host has only the rule for the source address, the socket gets the IPv4 back end, as in 0.4.0. Status
  names the missing rules while a UDP socket needs them. After they are added, IPv6 clients are served from the
  service's next start, and status does not show that wait.
- **Test.** `test_routing_rules_of_version_0_4_0_keep_serving_ipv4_clients`,
  `test_missing_ipv6_interface_rule_is_a_listener_error`.
