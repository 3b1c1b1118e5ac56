# A feed with pauses exhausts the limit on drained output

- **Found by:** A model tester at b4f594eb. A regression of 4c5a5af8.
- **Symptom:** Once a subscriber has received 16 MiB in total, a variant restarts the service.
- **Cause:** `drain_connections` returned early when nothing was readable, so a pause never reset `drained_bytes_`.
- **Fix:** A poll that finds nothing readable resets the count of each connection.
- **Test:** `test_variant_is_blocked_after_a_subscriber_has_received_megabytes`, with 480 messages.
