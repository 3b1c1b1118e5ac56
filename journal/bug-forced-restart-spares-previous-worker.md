# A forced restart spares the previous run's worker

- **Found by** a model tester at 88ed9e58. A regression from 7b4a51b5.
- **Symptom.** After `service restart --force`, that worker still executed its client's requests.
- **Cause.** Only the current supervisor got the request.
- **Fix.** The earlier supervisors get it too, also those that reconnect afterwards.
- **Test.** `test_forced_restart_kills_a_worker_of_the_previous_run`.
