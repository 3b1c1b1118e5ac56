# Windows: a closed socket keeps its route

- **Found by:** A model tester at 5ed593d4. A regression of 8f4a000d.
- **Symptom:** A service probes a further port on 0.0.0.0 and then listens dual-stack. Its IPv4 clients time out, and
  status has no warning.
- **Cause:** By reading, `ServiceHooks::routes_` never loses a closed socket.
- **Fix:** **Open.** None has been tried.
- **Test:** The scenario `windows_closed_socket_keeps_route` is an expected failure.
