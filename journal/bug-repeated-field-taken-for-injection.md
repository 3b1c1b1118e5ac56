# A benign request that repeats "; date" is taken for a scheduled injection

- **Found by:** A model tester at 48b65cd6. A regression of ce9f30f6; 0b26e6f7 serves the request in 0.4 s. Version 0.4.0 served a
  similar one after 16 s.
- **Symptom:** Under `gate_policy = "screen"`, the request `item=0; date=0500; ...` with six records is reset after about 28 s. It
  starts a thread that runs the constant command `cd /tmp; date` each hour. With four records it is served. This breaks L15 and P8.
  The request must be the one that starts that thread in a screening replica.
- **Cause:** `Replayer::challenge_advanced_run` reported a hidden violation without any challenge if the input has the operator and the
  name, and has the name more than `kMaxGuessCount` times. That happens by coincidence. Each of the 17 classifications is inconclusive,
  and the input is shed.
- **Fix:** One more replay changes each occurrence of the name. If the program still starts, the name is the service's own, and only a
  challenge can show a violation.
- **Limit, from reading:** Such a request is still reset if the thread does not start without that field.
- **Test:** `test_screening_passes_a_request_that_repeats_the_end_of_an_hourly_command`.
