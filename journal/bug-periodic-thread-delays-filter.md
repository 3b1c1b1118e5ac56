# A periodic thread delayed a peer's filter

- **Found by** a model tester at b78bf57a.
- **Symptom.** With a lazily started `for (;;) sleep(1)`, the filter took 5.6 s. Version 0.4.0 took 2.5 s.
- **Cause.** Each replay waited for the new sleep, which exceeded two budgets, although the violation preceded it.
- **Fix.** The first check skips a sleep that would exceed its budget. Without a proof, it is retried as before.
- **Limit.** The origin's analysis still waits, and so does a check beside a loop of sleeps under 150 ms.
- **Test.** `test_check_does_not_wait_for_a_periodic_thread` in `tests/system/test_sleeping_threads.py`.
