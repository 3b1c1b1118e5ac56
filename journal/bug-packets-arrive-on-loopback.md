# dnsmasq saw every query on the loopback interface

- **Found by** an independent model tester (`dnsmasq_sees_only_loopback`).
- **Symptom.** With `listen-address=` it answered nobody, and with `interface=` every network.
- **Cause.** It selects clients by `IP_PKTINFO`, which named the private address.
- **Fix.** For a transparent service with a UDP listener, `PacketInfoTranslator` reports the address and interface of
  the route to the client, also for TCP, and restores the private address in replies.
- **Cost.** Each `recvmsg` and `sendmsg` of such a service stops it. One sequential client of dnsmasq got 4,000 to
  7,800 replies a second instead of 22,600 to 27,500 (three seconds each, on a shared machine). The address is the
  route's, so a query to a secondary address looks like one to the primary. A link-local client of a host with several
  links has interface 0. Port 69 was exempt at first, which [exposed TFTP files](bug-tftp-ignores-interface-rule.md).
- **Test.** `tests/system/test_packet_info.py`.
