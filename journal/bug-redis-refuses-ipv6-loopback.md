# Redis refused clients of ::1 behind a plain guard

- **Found by** a model tester at 8197bc7. A regression of 8c2459f.
- **Symptom.** With `bind 10.9.0.1 127.0.0.1 ::1`, protected mode answered `-DENIED`.
- **Cause.** The IPv6 socket saw the peer `::ffff:127.0.0.1`. The socket at 127.0.0.1 replaced it only if that was bound first.
- **Fix.** For the destination `::1`, the order no longer matters (`prefer_ipv4_route`).
- **Test.** `test_ipv6_loopback_client_of_a_plain_guard_gets_a_later_ipv4_socket`.
