# Open: a Windows worker that polls with a timer hides an exploit

- **Found by:** a model tester at 692dd36.
- **Symptom:** An overflow in a worker that polls with a waitable timer or `select` gives no alert. Status warns of the
  crash.
- **Cause:** `polling_observer.cpp` reads only the timeout argument of NT waits.
- **Fix:** None was tried.
- **Test:** The scenario `windows_timer_polling_hides_exploit` is an expected failure.
