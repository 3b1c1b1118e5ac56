# With a trusted proxy, a transparent service at ::1 serves no IPv4 client

- **Found by:** A model tester at 501d1273. A regression of a139a570: version 0.4.0 and 0b26e6f7 answer 3 of 3 requests.
- **Symptom:** A transparent service with `trusted_proxies` has only an IPv4 listener, and binds only `::1`, or `::` with `IPV6_V6ONLY`. Direct and proxied IPv4 clients time out (0 of 3),
  while status shows the service as serving, without a warning. Without `trusted_proxies` all are answered. This breaks G3.
  Only [the journal](bug-proxied-ipv6-client-hangs.md) mentioned that cost.
- **Cause:** `read_service_config` in `src/config/service_config.cpp` sets `accepts_ipv6_clients` for any trusted proxy. `PrivatePort::choose_address` then leaves the only socket at `::1`
  instead of moving it to the IPv4 backend address, where the guard connects for IPv4 clients.
- **Fix:** If the guard has only IPv4 listeners, an IPv6-only socket gets an IPv4 backend address, as in version 0.4.0, unless an earlier socket of its port accepts IPv4.
- **Cost:** Such a socket gets none of the proxy's IPv6 clients, also as in version 0.4.0. With an IPv6 listener it does.
- **Test:** `tests/system/test_transparent_sockets.py`.
