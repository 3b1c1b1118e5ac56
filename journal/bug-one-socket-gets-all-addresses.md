# Only a service's first socket of a port got clients

- **Found by** an independent model tester at 257a65a.
- **Symptom.** nginx with one socket for each of two addresses served the first site on both. After a reload to another
  `Listen` address, Apache got no client at all.
- **Cause.** The supervisor gave the first requested address the private endpoint and each further one an address of
  127.1.0.0/16, to which the guard never connected.
- **Fix.** The supervisor reports its listening IPv4 TCP sockets as routes (`RouteTable`), and the guard selects one by
  the client's destination, as the kernel does. Moving the endpoint at `bind` was rejected: servers open the new socket
  before they close the old one. **Open:** IPv6 and UDP clients still reach the first socket, since the loopback
  interface has one IPv6 address and a UDP flow accepts replies by address. Replicas use the first socket too.
- **Test.** `test_each_address_reaches_its_own_socket`. The scenario `second_ipv6_address_gets_first_site` is an
  expected failure.
