# Status shows a stopped unit as serving

- **Found by** a model tester at dc084b05. A regression against 0.4.0.
- **Symptom.** With `KillMode=process` and a leftover job that has the listener, status gave no warning.
- **Cause.** The supervisor reported no stop while that socket was open.
- **Fix.** It reports a partial stop, which leaves the socket reachable.
- **Test.** `test_stopped_unit_is_not_serving_although_a_worker_holds_the_listener`.
