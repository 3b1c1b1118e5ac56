# Protocol negotiation reset a connection to the service

Found by a model tester at b314f41.

**Symptom.** curl's first request ended a plain OpenSSL server with SIGPIPE. So did a client that refused the certificate. Both were regressions against version 0.4.0.

**Cause.** The guard completes the service's handshake before the client's, and reset that connection if it turned out to be of no use.

**Fix.** Such a connection gets `close_notify`, and is read to its end for up to 1 s.

**Cost.** A service without ALPN still sees one empty session for each server name and offer in each run.

**Test.** `test_negotiation_resets_no_connection_to_the_service`.
