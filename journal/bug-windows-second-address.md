# Open on Windows: a service that binds two IPv4 addresses never starts

- **Found by:** a model tester at 1a22977c.
- **Symptom:** Its second `bind` fails with `WSAEADDRINUSE`.
- **Cause:** Both sockets move to 127.0.0.1 and the private port.
- **Fix:** None was attempted. A second loopback address alone would give public clients to the loopback socket, so the
  debugger must also follow each socket's lifetime and report routes, as the Linux supervisor does.
- **Test:** `windows_second_address_fails_bind` is an expected failure.
