# An hourly job made benign requests time out

- **Found by:** a model tester at 1f8ab00b. 24558527 caused it.
- **Symptom:** After an alert, or under `gate_policy = "screen"`, `update 1` got no reply if it started a thread that runs `date`
  hourly. A job that catches up on missed intervals had the same effect.
- **Cause:** The replay with an advanced clock took any program whose name the input contains for a possible violation. It also
  advanced the clock by 45 days for `sleep(60)`.
- **Fix:** Such a program is challenged, with the clock advanced too. The steps stop doubling at a sum of 25 hours.
- **Cost:** An injection is missed behind a later due time, or behind a due time and an encoding that only a trace can solve.
- **Open:** A host that is cut off still classifies each request that starts a recurring long sleep. With heartbeat threads at 100
  sessions/s, the tester saw the worst latency rise from 0.25 s to 4 s in one run. Without an advanced clock, a heartbeat and a
  wait for a due time make the same syscalls, so a budget would let [the injection](bug-scheduled-injection-passes-screening.md)
  pass. Advancing the clock of screening replicas is untried.
- **Tests:** Those for an hourly job in `tests/system/test_sleeping_threads.py`.
