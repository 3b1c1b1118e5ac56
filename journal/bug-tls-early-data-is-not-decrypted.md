# TLS early data is never decrypted

- **Found by** an independent model tester at 14498a48, with nginx and `ssl_early_data on`.
- **Symptom.** On a cut-off host with `gate_policy = "screen"`, a benign 0-RTT request was never answered. A trigger in early data gave no alert.
- **Cause.** Secrets were selected by both random values. OpenSSL logs the early secret before it has chosen the server's.
- **Fix.** A handshake's early secret is the last one with its client's random before its other secrets. If a client repeats its random concurrently, a wrong secret authenticates no record, which then counts as undecryptable.
- **Test.** `tests/system/test_tls_early_data.py`.
