# A job that catches up each minute times screened requests out

- **Found by:** A model tester at b4f594eb. dc084b05 holds, and 0.4.0 does not.
- **Symptom:** Under `screen`, about half of the benign requests time out.
- **Cause:** By reading, advancing the replica's clock by 25 hours runs the job 1,500 times.
- **Fix:** **Open.** None has been tried.
- **Test:** The scenario `minutely_job_fails_screened_requests` is an expected failure.
