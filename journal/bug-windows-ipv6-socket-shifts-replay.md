# Windows: a further port's IPv6 socket shifts a replay's socket

- **Found by:** A model tester at 5ed593d4.
- **Symptom:** An overflow behind the port's IPv4 socket gives no alert if its first socket is IPv6.
- **Cause:** By reading, the replica counts an IPv6 socket that the live service keeps unmoved.
- **Fix:** **Open.** None has been tried.
- **Test:** The scenario `windows_ipv6_socket_shifts_replay` is an expected failure.
