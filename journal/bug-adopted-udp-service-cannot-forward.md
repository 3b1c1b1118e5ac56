# An adopted UDP service loses what it sends to other peers

- **Found by:** Two model testers at 0b26e6f7, independently. Version 0.4.0 has it too.
- **Symptom:** A relay forwards each record from its listening socket to a remote collector, and then acknowledges it. After `service adopt --apply`, in
  observe mode, every record was acknowledged and none arrived (10 for one tester, 20 for the other). `sendto` succeeds, status has no warning, and `dropped_datagram_count` stays 0.
  In one run with Debian's Serf, an adopted node's probes failed and its event did not reach the other node. Observe mode promises to block nothing (G29).
- **Cause:** `PrivatePort::handle_syscall` in `src/sandbox/linux/spec/private_port.cpp` moves the socket to loopback. The transparent routing rules then deliver
  all its output locally, where only the ports of clients' flows have a socket.
- **Tried:** The supervisor stopped each `sendto`, asked `sock_diag` whether the destination was a flow, and otherwise sent the datagram from a socket of its own. The scenario passed.
  But the collector saw an ephemeral source port, and its answer was lost in 3 of 3 runs, so a protocol such as Serf's would still fail. Every ordinary reply paid for the stop too:
  one sequential client got 1,800 to 2,100 replies a second instead of 2,300 to 13,400 (three runs each, on a loaded machine). It was removed.
- **Fix:** **Open.** The datagram has to leave from the guard's public socket, and the answer has to reach the service from the peer's own port. The guard's confinement denies the raw socket that
  could capture such datagrams. [The manual](../docs/guard.md#client-address) states the limit.
- **Test:** The scenario `adopted_udp_service_cannot_forward` is an expected failure.
