# A UDP socket at a broadcast address got no datagrams

- **Found by** a model tester at 8197bc7. A regression of 8c2459f.
- **Symptom.** The guard dropped every datagram of a service that had bound its subnet's broadcast address.
- **Cause.** It selected the socket by the address from which replies come, which is the interface's unicast address.
- **Fix.** A broadcast or multicast goes to the socket of its own destination, if the service has one, in a flow of its own.
- **Test.** `test_broadcast_reaches_the_socket_of_its_destination`.
