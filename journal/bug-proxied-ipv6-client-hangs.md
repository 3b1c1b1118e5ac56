# A trusted proxy's IPv6 clients never reach a transparent service

- **Found by:** A model tester at 0b26e6f7. Version 0.4.0 has it too.
- **Symptom:** A proxy in `trusted_proxies` connects to an IPv4 listener with `client_address = "transparent"`, and names an IPv6 client. That client waits for `hold_timeout` and is reset, although the service's
  socket is dual-stack and the IPv6 rules exist. Status has no warning. IPv4 clients are served, and so are both with `listen = "[::]:PORT"`. This breaks G3 and G25.
- **Cause:** `ClientSession::get_backend_address` connects to `::1` for that client. `src/config/service_config.cpp` set `accepts_ipv6_clients` only for an IPv6 listener, so the service had no socket there.
- **Fix:** `trusted_proxies` sets it too, because a proxy can name either family. `PrivatePort` ignores the setting on a host without `::1`, where the bind of an IPv6-only socket would fail.
- **Cost:** A service without an IPv6 socket, or [whose IPv6-only socket precedes its IPv4 socket](bug-trusted-proxy-loses-ipv4-clients.md), still cannot get those clients, and status does not check the IPv6 rules for a proxy.
- **Test:** `tests/system/test_transparent_sockets.py`.
