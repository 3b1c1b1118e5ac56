# Redis refused clients of ::1 behind a plain guard

- **Found by** a model tester at 8197bc7. A regression of 8c2459f.
- **Symptom.** With `bind 10.9.0.1 127.0.0.1 ::1`, protected mode answered `-DENIED`.
- **Cause.** The socket for `::1` had a private IPv4 address, so it saw the peer `::ffff:127.0.0.1`.
- **Fix.** An IPv6-only socket that is not the first is bound to `::1`, and a plain guard reaches it over IPv6, for TCP and UDP.
  Further ones get reserved ports of `::1`, if `service_port` hides that from the service. A host without `::1` keeps the IPv4 addresses.
- **Cost.** A service with such a socket must admit `::1` as well as 127.0.0.1.
- **Limit.** With a PROXY header only a socket for `::1` moves: a service that trusts headers from 127.0.0.1 would take remote clients for local ones.
- **Test.** `test_later_ipv6_socket_sees_an_ipv6_peer`, `test_datagram_keeps_its_address_family`,
  `test_proxy_header_of_an_ipv6_client_comes_from_the_trusted_address`.
