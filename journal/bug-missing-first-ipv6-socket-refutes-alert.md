# A first IPv6 socket on only one of two hosts refuted a true alert

- **Found by:** a model tester at b4f594eb.
- **Symptom:** The origin's service bound `::1` before its IPv4 addresses, and the peer's did not. The peer refuted the alert, and had
  no filter and no warning. The reverse case failed too.
- **Cause:** The first socket has `socket_index` 0 whatever its family, so an IPv6-only one raises the index of each IPv4 socket.
- **Fix:** A check without a proof is repeated once: with the next index if the replica's first socket is IPv6-only, and otherwise with
  the previous one. The alert format is unchanged, and a sender could have named that socket anyway.
- **Cost:** A refutation takes twice as long if the alert names a later socket, or if the service binds an IPv6-only socket before another.
- **Limits:** All connections of an alert are shifted alike. Windows replicas try only the previous index.
- **Test:** `test_alert_is_verified_if_only_one_host_has_a_first_ipv6_socket` in `tests/system/test_socket_replay.py`.
