# On Windows, a worker that polled its queue hid an exploit

- **Found by:** a model tester at 1a22977c.
- **Symptom:** An overflow that ran up to 100 ms after its reply usually gave no alert.
- **Cause:** The idle scan took a timed wait for an endless one, so the replay ended before the worker's next turn.
- **Fix:** Breakpoints record each thread's timeout while a replica starts. If one is at most 250 ms, a replay lasts for one
  more interval after its last message. Screening waits likewise once a variant has passed it, as on Linux.
- **Cost:** The interval and 50 ms, for each such replay or screened request.
- **Open:** A longer interval, or a thread that begins to poll only after the start, is missed.
- **Test:** `test_overflow_in_a_worker_that_polls_its_queue_is_proved`.
- **Intermittent test:** `test_overflow_in_a_worker_that_polls_its_queue_is_proved` failed 1 of 20 overloaded runs. If the
  worker's turn happens to fall into the screening of the first variant, that is blocked. No variant has then passed, so
  screening does not await the worker, and the second variant passes. The test wrongly required it to be blocked. It now sends
  up to eight variants until one passes, and keeps its assertions.
