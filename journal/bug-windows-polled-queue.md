# Open on Windows: a worker that polls its queue hides an exploit

- **Found by:** a model tester at 1a22977c.
- **Symptom:** An overflow that runs up to 100 ms after its reply usually gives no alert. Status warns of the crash.
- **Cause:** The idle scan takes a timed wait for an endless one, so the replay ends before the worker's next turn.
- **Fix:** None was attempted.
- **Test:** `windows_polled_queue_hides_exploit` is an expected failure.
