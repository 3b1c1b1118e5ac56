# A service with only RSA cipher suites was unprotected

Found by independent model testers at a488f1a: `tls_rsa_ciphers_unprotected`.

**Symptom.** Every exploit ended in `crash_unexplained`.

**Cause.** Replicas always got a P-256 key, so no handshake with them had a shared cipher suite.

**Fix.** The throwaway key has the algorithm and curve of the certificate.

**Cost.** The agent generates one RSA key when it starts, and a replica's full handshake needs an RSA signature.

**Tests.** `test_tls_exploit_gives_an_alert_in_the_oldest_format[rsa-1]`.
