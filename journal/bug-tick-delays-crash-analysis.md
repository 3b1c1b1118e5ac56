# A tick delayed the crash analysis of a service without replies

- **Found by:** a model tester at b4f594eb. A regression of f0a27a27.
- **Symptom:** For a busy service with a 10 ms tick and no replies, the filter arrived after 28 s, against 1 s in 0.4.0.
- **Cause:** `FinalTimerWait` added 250 ms to the replay of each candidate session.
- **Fix:** The search waits only for its most likely session. It replays the others without that wait, and then repeats those that
  left a timer running. With 100 sessions before the exploit, the test takes 3 s instead of 49 s.
- **Cost:** An exploit behind consecutive timers that is not the most likely session waits for one replay of each other session.
- **Limits:** If the first pass explains no crash, the second is as slow as before. While new crashes keep replacing the search, only the
  most likely session of each gets the wait.
- **Tests:** `test_tick_does_not_delay_the_search_among_unanswered_sessions` and
  `test_exploit_behind_timers_is_found_after_more_likely_sessions` in `tests/system/test_deferred_requests.py`.
