# Redis refused clients of ::1 behind a plain guard

- **Found by** a model tester at 8197bc7. A regression of 8c2459f.
- **Symptom.** With `bind 10.9.0.1 127.0.0.1 ::1`, protected mode answered `-DENIED`.
- **Cause.** The socket for `::1` had a private IPv4 address, so it saw the peer `::ffff:127.0.0.1`.
- **Fix.** A TCP socket at `::1` that is not the first keeps that address, and a plain guard connects to it over IPv6.
- **Open.** A socket at `::` still sees the mapped peer. It also serves remote clients, which rules for 127.0.0.1 would no longer admit as `::1`.
- **Test.** `test_later_ipv6_socket_sees_an_ipv6_peer`, which is an expected failure for `::`.
