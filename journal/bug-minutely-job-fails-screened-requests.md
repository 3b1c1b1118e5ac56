# A job that catches up each minute timed screened requests out

- **Found by:** A model tester at b4f594eb. dc084b05 holds, and 0.4.0 does not.
- **Symptom:** Under `screen`, about half of the benign requests timed out.
- **Cause:** Advancing the replica's clock by 25 hours ran the job 1,500 times. Such a replay also missed another thread's injection after a day.
- **Fix:** A task is not woken again once a step has made it start more than 16 tasks, and more than the previous step. That job now runs
  63 times. Other tasks still get the whole advance.
- **Cost:** A violation of that same task is missed if it is due later: after about an hour, for a job of each minute.
- **Limit:** A job that catches up without starting tasks is not bounded.
- **Tests:** `test_screening_passes_requests_that_start_a_job_that_catches_up_each_minute` and
  `test_job_that_catches_up_does_not_hide_the_injection_of_another_thread` in `tests/system/test_sleeping_threads.py`.
