# A feed with pauses exhausts the limit on drained output

- **Found by:** A model tester at b4f594eb. A regression of 4c5a5af8.
- **Symptom:** Once a subscriber has received 16 MiB in total, a variant restarts the service.
- **Cause:** By reading, `drain_connections` returns early when nothing is readable, so a pause never resets
  `drained_bytes_`.
- **Fix:** **Open.** None has been tried.
- **Test:** The scenario `paused_feed_exhausts_drain_limit` is an expected failure.
