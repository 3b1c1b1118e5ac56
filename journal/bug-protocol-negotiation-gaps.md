# Three kinds of TLS client got no protocol, or a wrong one

Found by an independent model tester.

**Symptom.** A client that offered a protocol was reset after 60 s if the service was late, whatever `hold_timeout` said. A service that ignores HTTP/1.1 was never offered HTTP/2. During an attack, `grpc-exp, h2` always got `grpc-exp`.

**Cause.** The wait for the service ran under the client's handshake timeout. A handshake without a protocol counted as a choice. During an attack the guard guessed instead of asking.

**Fix.** That wait is now one for the back end, like any other. A handshake without a protocol leads to the whole offer. The guard asks whenever this run of the service has not answered, and waits rather than guess among several protocols without HTTP/1.1.

**Cost.** A service without ALPN gets one more connection, without data, for each server name and offer in each run.

**Tests.** `test_handshake_waits_for_a_late_service_like_other_input`, `test_service_that_ignores_http1_is_offered_the_other_protocols`, `test_screens_a_tls_service_whether_or_not_it_accepts_tls_1_2`.
