# A second socket on a UDP port lost datagrams

Found by an independent model tester.

**Symptom.** A service that bound its port twice with `SO_REUSEADDR` and read only the second socket never answered about half of its clients. This was a regression of the port reservations.

**Cause.** A reservation admits only sockets with `SO_REUSEPORT`, and the kernel divides the clients among those.

**Fix.** The option is cleared after the bind unless the service set it. A later IPv6 socket is bound to the loopback interface, so that the kernel prefers it. A second socket with neither option gets `EADDRINUSE`, as without Tocsin.

**Limit.** Of three or more open, unconnected IPv6 sockets on one address, the second receives instead of the last.

**Tests.** `SecondUdpSocketTest`.
