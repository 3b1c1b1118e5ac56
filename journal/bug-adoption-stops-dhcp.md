# Adoption stops dnsmasq's DHCP service

- **Found by:** A model tester at 0b26e6f7. Version 0.4.0 has it too.
- **Symptom:** `service adopt dnsmasq --apply` guards port 67 and succeeds. Then 0 of 3 `DHCPDISCOVER` messages get an offer, in observe mode (G29), while status says `serving`.
  Without the adoption all do. The only warning is that the replica lacks `NET_ADMIN`.
- **Cause:** `service adopt` guards every port of the unit, so `PrivatePort::handle_syscall` in `src/sandbox/linux/spec/private_port.cpp` moves the DHCP socket to loopback. dnsmasq still logs the request and its offer.
  By reading, `PacketInfoTranslator::observe_call` gives the offer a loopback source, so it [never leaves the host](bug-adopted-udp-service-cannot-forward.md), and port 68 is no flow's port.
- **Fix:** `adopt` leaves UDP ports 67, 68, 546 and 547 unguarded, with a note, unless `--port` names them. The other ports stay
  guarded.
- **Cost:** DHCP input is not filtered.
- **Test:** `test_dnsmasq_still_offers_addresses`.
