# A stalled TLS handshake occupied the service

Found by a model tester at 847119f8.

**Symptom.** A client that offered a protocol and was cut off after its ClientHello stalled a serial service for 60 s, a regression against version 0.4.0.

**Cause.** The guard completes the service's handshake first, so the service's own handshake timeout never applied.

**Fix.** The guard closes that connection if the client's handshake is incomplete after 1 s, and connects again if it completes.

**Cost.** Such a client can occupy a worker for 1 s, which the service sees as a failed handshake.

**Test.** `test_stalled_handshake_releases_a_serial_service_and_can_still_complete`.
Its second client now ends with `close_notify`. Without it the test failed now and then: the service's alert to the closed
client is reset, which raises SIGPIPE in that service on a direct connection too.
