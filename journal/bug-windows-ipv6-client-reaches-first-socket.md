# Windows: an IPv6 client reached the first socket of a port

- **Found by:** Reading the code; it was a known issue without a test.
- **Symptom:** With sockets at 0.0.0.0 and `::`, an IPv6 client reached the first. With `::1` first, so did every IPv4 client.
- **Cause:** The first port's IPv6 sockets had no routes, nor had the unmoved ones of further ports.
- **Fix:** [Every socket has a route](bug-windows-ipv6-socket-shifts-replay.md). The hook in `bind` also reads `IPV6_V6ONLY`, so
  that the guard can select a dual-stack socket for an IPv4 client. Tested under Wine only.
- **Test:** `test_client_reaches_the_socket_of_its_family` in `tests/windows/test_socket_routes.py`.
