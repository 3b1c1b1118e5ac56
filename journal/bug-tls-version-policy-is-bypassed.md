# A service that requires TLS 1.3 was served over TLS 1.2

- **Found by** a model tester, as a lead. Reproduced at b78bf57.
- **Symptom.** A client that the service would refuse for its version got answers through the guard.
- **Cause.** The guard offered the service TLS 1.3 whatever the client had negotiated.
- **Fix.** For a TLS 1.2 client the guard offers at most that version. If the service refuses it, the client is reset after its handshake.
- **Cost.** Such a client causes a full handshake with the service, since only TLS 1.3 sessions resume.
- **Cipher suites.** The guard also offers only the client's suites, so the service refuses a client that shares none with it.
- **Limit.** Among the suites of a client that the service accepts, the guard can still choose one that the service would not.
- **Test.** `test_service_that_requires_tls13_serves_no_earlier_version`, `test_service_serves_no_client_of_a_cipher_that_it_refuses`.
