# Only a service's first socket of a port got clients

- **Found by** an independent model tester at 257a65a.
- **Symptom.** nginx with one socket for each of two addresses served the first site on both. After a reload to another
  `Listen` address, Apache got no client at all.
- **Cause.** The supervisor gave the first requested address the private endpoint and each further one an address of
  127.1.0.0/16, to which the guard never connected.
- **Fix.** The supervisor reports its TCP and UDP sockets as routes (`RouteTable`), and the guard selects one by
  the client's destination, as the kernel does. The loopback interface has one IPv6 address, so behind a transparent guard
  each further IPv6 address gets a reserved port of `::1`. Moving the endpoint at `bind` was rejected: servers open the
  new socket before they close the old one.
  A service with `backend = "[::1]:PORT"` has routes too, and a plain guard [reaches IPv6 sockets over IPv6](bug-redis-refuses-ipv6-loopback.md).
- **Limits.** With a PROXY header, a first socket at 0.0.0.0 gets the
  clients of `::`: an IPv6 socket cannot see the peer 127.0.0.1, which may be the only one whose headers the service trusts.
- **Attempts at that limit.** Binding the socket for `::` to `::1` passed its test, but nginx with `set_real_ip_from 127.0.0.1` then took a
  client of `fd00::5` for `::1`. Selecting that socket at its IPv4 address passed too, and nginx saw the true client, but the peer was
  `::ffff:127.0.0.1`, which a service that compares text does not trust. Both failed
  `test_proxy_header_of_an_ipv6_client_comes_from_the_trusted_address`, and were undone. No `AF_INET6` socket can pass both tests.
- **Test.** `test_each_address_reaches_its_own_socket`, `test_each_address_of_both_families_reaches_its_own_socket`,
  `test_ipv6_backend_selects_the_socket_of_the_destination`, `test_plain_guard_selects_the_ipv6_wildcard_beside_a_first_ipv4_one`.
  Two assertions of `test_socket_selection.py` required the IPv4 socket for IPv6 clients of a plain guard, and now require the IPv6 socket.
- **Expected failures.** `test_proxied_client_reaches_the_ipv6_wildcard_beside_a_first_ipv4_one`.
