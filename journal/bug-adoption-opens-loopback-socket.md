# Adoption gave remote clients a socket of local ones

- **Found by** an independent model tester at 257a65a.
- **Symptom.** Mosquitto had an anonymous listener on 127.0.0.1 and one with passwords on [::]. After `adopt`, a remote
  IPv4 client needed no password.
- **Cause.** The guard's [::] accepts both families, and IPv4 clients go to the service's IPv4 socket.
- **Fix.** `adopt` refuses this layout and names the socket, unless `--allow` lists the clients. The guard cannot keep
  it: it has no listener for IPv6 alone.
- **Test.** `test_adoption_opens_no_loopback_socket_to_remote_clients`.
