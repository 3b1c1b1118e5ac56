# Programs on one port lost datagrams, or were held by another's gate

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** With a filter, two services on one `SO_REUSEPORT` port answered 199 of 400 requests, and a service beside another listener got 0 of 50 broadcasts. A closed gate held an IPv6 socket of another program.
- **Cause.** One selector named one service for each address, for both families, and the last socket to receive a packet overwrote it.
- **Fix.** The firewall [looks the socket up](socket-ownership.md). A broadcast visits each receiving service's queue.
- **Test.** `KernelOwnership.holds_only_its_share_of_the_datagrams_of_a_reused_port` and the other tests of that suite.
- **Cost.** The module `nft_socket`, and one socket look-up for each cgroup level of a packet that may have to wait. **Open:** a broadcast also waits for the other programs on its port (`test_closed_gate_holds_no_broadcast_of_another_program`).
