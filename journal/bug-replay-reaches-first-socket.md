# An exploit of a service's second socket gave no alert

- **Found by** a model tester at 257a65a.
- **Symptom.** If a service had different code behind two addresses of one port, replays and screening ran only that of the first.
- **Cause.** A session recorded its listener, but not the socket that the guard had selected.
- **Fix.** Sessions, screening requests and alerts have a `socket_index`: the position among the port's open sockets, since
  addresses differ between hosts. A replica without that socket uses the first. Detection tries the first socket before, so a bug in
  shared code has the same alert as before. Any other alert has format version 3.
- **Cost.** Crash analysis and shadow replay run a session of a later socket twice.
- **Limits.** Such an alert is not traced, like one of a further listener. Hosts must bind their sockets in the same order.
- **Open.** A session that the guard relays over IPv6 is replayed on the first socket (`test_replay_reaches_a_later_ipv6_socket`).
  Its own socket was tried: replays connect over IPv4, and a replica of Redis refused the peer `::ffff:127.0.0.1`
  (`test_replay_of_an_ipv6_session_has_no_mapped_peer`).
- **Attempt.** A prototype bound a replica's first later IPv6-only socket to `::1`, and replayed TCP sessions from an IPv6 socket that the
  init process created. Both tests and `test_socket_replay.py` passed, and an overflow behind `::1` gave a filter. But the repeated exploit
  passed that filter, and only the execution filter stopped it. The prototype did not cover screening, UDP, further IPv6 sockets, remote
  clients or hosts without `::1`, and screening uses the same `socket_index`, so it was undone.
- **Test.** `test_replay_reaches_the_socket_of_its_session`, and `tests/system/test_socket_replay.py`.
