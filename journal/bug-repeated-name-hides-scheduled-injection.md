# A repeated program name hid an injection behind a due time

- **Found by:** A model tester at b4f594eb. A regression of 2c346aba; 0.4.0 has it too.
- **Symptom:** Under `screen`, the marker program ran in the live service if the request repeated its name.
- **Cause:** The challenge tries four occurrences, and its failure counted as harmless. Elsewhere a trace finds the right one, but a
  trace cannot advance the clock.
- **Fix:** With an advanced clock, one run changes all occurrences to find the one that names the program, as for a branch target. If the
  input also holds the shell operator before the name, more than four occurrences leave the replay inconclusive without a challenge,
  unless [the name is constant](bug-repeated-field-taken-for-injection.md).
- **Cost:** One more replay for a request that has the name of a scheduled program more than four times.
- **Limit, from reading:** A name without an operator is still missed if the parser needs one of its other occurrences, or after 4,096 of them.
- **Tests:** `test_screening_stops_an_injection_behind_a_due_time[repeated_name]` and
  `test_repeated_name_does_not_refute_an_injection_behind_a_due_time` in `tests/system/test_sleeping_threads.py`.
