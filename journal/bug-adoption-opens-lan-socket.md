# Adoption gave clients of every address the socket of one

- **Found by** a model tester at b314f41.
- **Symptom.** Mosquitto had an anonymous listener on its LAN address and one with passwords on [::]. After `adopt`, a
  client of the WAN address needed no password.
- **Cause.** The check of [the related bug](bug-adoption-opens-loopback-socket.md) covered only loopback addresses.
- **Fix.** It covers every single IPv4 address, so `adopt` refuses the layout unless `--allow` lists the clients. The
  guard still has no listener for IPv6 alone, and a table that is written by hand is not checked.
- **Test.** `test_adoption_opens_no_socket_to_clients_of_other_addresses`.
