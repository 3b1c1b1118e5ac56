# Input of TLS clients that send and close was dropped during a hold

Found by independent model testers at a488f1a: `tls_input_dropped_while_held`.

**Symptom.** 0 of 20 records were stored after the gate had held them.

**Cause.** The guard sent a session ticket after the handshake. A client that closed with it unread sent a reset, and the guard dropped a reset client that waited for the gate.

**Fix.** The TLS 1.3 ticket now precedes the first reply, so such a client has nothing unread. Input that precedes a reset waits for the gate like any other, and then up to 5 s without progress for the service.

**Tests.** `sends_nothing_after_the_handshake_until_there_is_plain_text`, `delivers_the_input_of_a_client_that_was_reset_before_the_gate_opened`.
