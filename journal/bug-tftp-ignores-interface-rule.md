# dnsmasq serves its TFTP files to excluded networks

- **Found by:** A model tester at 0b26e6f7. Version 0.4.0 has it too.
- **Symptom:** Behind a transparent guard, dnsmasq with `interface=` or `except-interface=` gives its TFTP files to clients of the excluded interface, over IPv4 and IPv6. `service adopt dnsmasq --apply`
  creates that configuration without a note. With `listen-address=` or `enable-tftp=INTERFACE`, no client gets a file. Without Tocsin each rule holds.
  [The manual](../docs/services.md#1-adopt-the-unit) promises that `IP_PKTINFO` shows the interface of the route to the client (G25).
- **Cause:** `PacketInfoTranslator::observe_call` in `src/supervisor/linux/packet_info_translator.cpp` exempted `kTftpPort`, so every request seemed to arrive on loopback, which `interface=` admits.
  Only [the journal](bug-packets-arrive-on-loopback.md) mentioned the exemption.
- **Fix:** Port 69 is translated like any other. A transfer socket can have a port range or a thread of its own, which [`ReplySocketBinder`](bug-transparent-reply-port-loses-replies.md) does not cover.
  So a UDP bind to an address that a TFTP request has shown gets the loopback address, unless the task's latest request came on another port, as before dnsmasq forwards a query.
- **Cost:** The limits of that translation now apply to TFTP: a secondary address looks like the primary one, and a link-local client of a host with several links has interface 0.
- **Test:** `tests/system/test_transparent_sockets.py`.
