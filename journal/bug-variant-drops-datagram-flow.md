# One variant stalled its UDP flow

- **Found by:** A model tester at 6e221730.
- **Symptom:** One variant among 4,000 datagrams stalled its flow until `hold_timeout`, which dropped the rest.
- **Cause:** An isolated replica replays each datagram of the history in a step of its own, and each step awaited the
  service's 200 ms flush timer.
- **Fix:** On Linux, only the last of consecutive datagrams without a live reply awaits timers. The end of the history still
  does, so its work is not attributed to the input.
- **Cost:** The search for the variant delays that flow by 10 to 17 s, because each halving awaits the timer.
- **Test:** `test_flow_loses_only_its_variant`.
