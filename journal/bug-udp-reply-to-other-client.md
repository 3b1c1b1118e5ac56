# A late UDP reply reached another client

Found by independent model testers at a488f1a: `udp_reply_to_wrong_client`.

**Symptom.** 8 to 20 of 300 replies went to clients of another address.

**Cause.** Each flow took a random ephemeral port, which an ended flow might have had.

**Fix.** `SourcePortPool` keeps a released port for its client, prefers unused ports, and at exhaustion takes the longest unused one, from the same address if that has released 1,024. One address therefore cannot cycle through other clients' ports.

A window remains, and docs/guard.md states it. The service's reply names only an address and a port. Ports are finite. Other addresses of 127.0.0.0/8 would remove the limit, but a service that admits only 127.0.0.1 would then refuse its clients. Refusing new clients at exhaustion would stop a busy DNS server within minutes.

**Tests.** `gives_each_new_client_a_source_port_that_no_other_had`, `SourcePortPoolTest`.
