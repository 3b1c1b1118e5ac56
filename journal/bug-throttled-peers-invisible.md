# Throttled peers were invisible

- **Found by:** a second model reader.
- **Symptom:** Status no longer named a forger, and neither the drill nor the simulator noticed a penalty for an honest
  host.
- **Cause:** A refuted sender is now throttled instead of muted, and only muted hosts were listed.
- **Fix:** Status lists `throttled_hosts`, and both tools count them.
- **Test:** `refuted_peer_stays_throttled_after_it_reconnects`.
