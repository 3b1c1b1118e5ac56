# Held datagrams were paced by the wrong socket

Found by an independent model tester at 0c3dafc4.

**Symptom.** A service with two ports got 1,528 of 3,000 held datagrams. With a filter, each flow paced itself, and a single datagram not at all.

**Cause.** One query sized a burst for all sockets. It missed a socket that was bound to an interface, and it preceded screening.

**Fix.** Datagrams enter the queue of their own socket after screening, and wait there if the socket has gone. A review then found that the look-up returns any program's socket for a broadcast, so the socket hook now records the service's own.

**Tests.** `paces_each_socket_by_its_own_buffer`, `paces_the_datagrams_of_many_screened_flows_together`, `paces_broadcasts_by_the_services_socket_and_not_another_programs`, `keeps_released_datagrams_while_the_service_restarts`.

**Cost.** One `sock_diag` query for each datagram that the guard handles; not measured.
