# A TLS client with a slow handshake lost the service's first message

- **Found by** a model tester at b78bf57. It was a regression of [an earlier fix](bug-stalled-handshake-occupies-service.md).
- **Symptom.** After a handshake of over 1 s with ALPN, a client got job 2. The service had seen job 1 acknowledged by `close_notify`.
- **Cause.** To learn the application protocol, the guard completed the service's handshake. At the timeout it discarded the output.
- **Fix.** The guard withholds its Finished message until the client's handshake is complete. At the timeout the service sees a failed handshake.
- **Limit.** If the service ignores the reduced offer of HTTP/1.1, that connection is still completed and its greeting discarded.
- **Attempt.** Abandoning that handshake passed the expected failure. But a Python server without ALPN, which does not catch handshake errors,
  then exited at its first client that offered HTTP/2 and HTTP/1.1, so it was undone. Only the service's answer shows whether it supports
  HTTP/1.1, and by then the connection can only be completed or failed.
- **Test.** `test_stalled_handshake_discards_no_greeting`.
- **Expected failure.** `test_service_that_ignores_http1_loses_no_greeting`.
