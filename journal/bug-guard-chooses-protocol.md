# The guard chose an application protocol that the service lacks

- **Found by** independent model testers at a488f1a (`alpn_choice_ignores_service`).
- **Symptom.** A client that offered `grpc-exp, h2` was told `grpc-exp`, and nginx refused the guard.
- **Cause.** The guard finished the client's handshake before it had asked the service.
- **Fix.** The client's handshake pauses at its ClientHello, and the session's own connection to the service negotiates first. The answer is
  reused for 1 s, so most sessions keep resumption and the client's key exchange group. The guard still guesses if it has no earlier
  answer and may not connect: pausing there would lose the input of clients that send and close during a hold. See also
  [the later gaps](bug-protocol-negotiation-gaps.md).
- **Test.** `tests/system/test_tls.py`: `test_service_chooses_the_application_protocol`.
