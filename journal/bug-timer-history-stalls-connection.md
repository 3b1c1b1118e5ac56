# A connection older than the filter stalls while its history awaits timers

- **Found by:** A model tester at 48b65cd6. A regression of f6c8e6ac; 0b26e6f7 and 0.4.0 do not have it.
- **Symptom:** A service answers each request after a 50 ms timerfd. A client has sent 250 requests on one connection. After an
  alert its next request takes 13.3 s, against 0.08 s at 0b26e6f7 and in 0.4.0. With a 245 ms timer the connection is reset at
  `hold_timeout`, against a reply in 0.28 s at 0b26e6f7. No variant is sent. This breaks P8 and F10.
- **Cause:** Screening made each step of the history that has a live reply await its timers in
  `check_step`. `DeferredReplyWait` charges only waits that end without a reply, so up to 256 retained requests replayed in real time.
  By reading, each isolated run of that session repeats this.
- **Fix:** `ScreenedSession::may_await_reply` applies that wait only to history steps that start within 250 ms of their request's
  first step. Later ones complete once the replica is idle, as in 0.4.0.
- **Cost:** Up to 500 ms for each replay of such a history. The two requests above take 0.37 s and 0.75 s.
- **Limit:** Behind a longer history, a late reply can be taken for that of the new input. A
  [variant behind timers](bug-timers-hide-variant.md) then passes, as in 0.4.0.
- **Test:** `test_history_behind_timers_does_not_stall_connection`.
