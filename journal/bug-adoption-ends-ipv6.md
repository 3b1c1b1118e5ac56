# Adoption and the examples ended IPv6 service

- **Found by** a clean installation of 0.4.0; the manual listed it as a limit.
- **Symptom.** After `service adopt --apply`, or with an example, no IPv6 client was served, even in observe mode.
- **Cause.** A transparent connection cannot change its address family, and a service had one private address.
- **Fix.** With a transparent IPv6 listener, the supervisor binds the service's IPv6 socket to `::1`, where the guard
  sends IPv6 clients. A dual-stack socket cannot have two addresses, so it gets `::` on the loopback interface only.
  The guard's drop-in file has the IPv6 routes, and the examples listen on `[::]`.
- **Cost.** A guard whose drop-in file lacks those routes restarts once more at the next adoption. If the service has
  no IPv6 socket, IPv6 clients of a `[::]` listener wait for `hold_timeout` instead of being refused.
- **Tried.** Without the rules for `oif lo`, a dual-stack UDP socket's replies had no route.
- **Test.** `tests/system/test_ipv6_clients.py`: TCP and UDP, global and link-local, one socket and two.
