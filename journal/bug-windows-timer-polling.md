# A Windows worker that polled with a timer hid an exploit

- **Found by:** a model tester at 692dd36.
- **Symptom:** An overflow in a worker that polls with a waitable timer or `select` gave no alert. Status warned of the
  crash.
- **Cause:** `polling_observer.cpp` read only the timeout argument of NT waits, and these waits have none.
- **Fix:** It also reads the intervals of `SetWaitableTimer`, `SetWaitableTimerEx`, `select` and `WSAPoll`.
- **Cost:** Each replay of a service whose start used such an interval takes that interval plus 50 ms longer.
- **Test:** `test_overflow_in_a_worker_that_polls_without_a_timed_wait_is_proved` in `tests/windows/test_replica_fidelity.py`.
