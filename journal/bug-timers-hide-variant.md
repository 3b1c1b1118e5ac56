# A variant behind consecutive timers or a timerfd passed screening

- **Found by:** A model tester at b4f594eb.
- **Symptom:** A variant whose bug lies behind three 10 ms timers, or behind a timerfd, cost a restart.
- **Cause:** A step awaited one expiry of the timeouts in syscall arguments. Only replays had the
  [final wait](bug-consecutive-timers-hide-exploit.md).
- **Fix:** On Linux, `DeferredReplyWait` applies that wait to each unanswered step, except history without a live reply.
- **Cost:** A tick or a flush timer looks the same. Waits and scans that end without a reply therefore get 1/64 of a
  replica's time: such a service delays unanswered input by 250 ms once in 16 s, and once in each new replica.
- **Limit:** While that budget is spent, such a variant passes as before. A client can spend it if the service has a short
  timer that leads to no reply. The limits of the final wait apply too.
- **Test:** `test_variant_behind_timers_is_blocked`.
