# Filter derivation got a form of the session that did not show the bug

- **Found by** a model tester at ef5585e7.
- **Symptom.** Found by reading: a variant for a later socket was offered to derivation in its form for the first
  socket, and so improved no filter.
- **Cause.** `on_variant` always got the first of the scripts that the worker had classified.
- **Fix.** The worker reports the index of the verified script, and the detector passes that script.
- **Test.** `WorkerPool.reports_the_index_of_the_verified_script`. No test covers the detector's use of the index.
