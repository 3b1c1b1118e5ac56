# The guard defeats a service's TCP keepalive

- **Found by:** A model tester at 0b26e6f7. Version 0.4.0 has it too.
- **Symptom:** A worker waits in `BLPOP` on Redis with `tcp-keepalive 3`, and its host goes silent. A job that is pushed 21 s later is confirmed, handed to that worker
  and lost. Without Tocsin, Redis has closed the connection and keeps the job. [The guard](../docs/guard.md#connections) promised each side what a direct connection would show it.
- **Cause:** The guard's kernel answers the service's probes. `set_listener_options` in `src/platform/linux/network/inet_socket.cpp` gives clients a fixed idle time of 300 s and the
  kernel's probe settings. By calculation that is 975 s, against 600 s for stock Redis. No setting changes it.
- **Tried:** 200 ms after connecting, the guard read the keepalive timer of the service's socket by `sock_diag`, and gave the client's socket that idle time. `sock_diag` reports neither the probe
  interval nor the count, so it assumed 3 probes within another idle time, as Redis sets them. The scenario passed. But a service that had set only `TCP_KEEPIDLE` to 3 s, and so tolerates
  678 s of silence, lost its client in an outage of 10 s. That client survived without the change, so it was removed.
- **Fix:** **Open.** Only the supervisor can read all three options, and it has no channel to the guard for each connection. The manual states the limit.
- **Test:** The scenario `guard_defeats_service_keepalive` is an expected failure.
