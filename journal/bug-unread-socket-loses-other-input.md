# A socket that the service never reads cost its other sockets their input

Found by a model tester who reviewed the new release code.

**Symptom.** A detachment delivered 256 of 2,000 held datagrams. With a filter and an open gate, a second port got 928 of 1,500.

**Cause.** The loader waited for every socket of the service. In the guard, all ports shared one quota for each client.

**Fix.** The loader ignores a socket that has not been read for 1 s. The quota is for each client and port, and an unread socket loses its new datagrams before memory is short.

**Tests.** `paces_a_detachment_although_another_socket_is_never_read`, `leaves_memory_for_other_sockets_if_one_is_never_read`.
