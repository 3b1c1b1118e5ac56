# Open: the end of the main process overtakes its `MAINPID=`

- **Found by** a model tester at e51be3fe. It is a race, and the scenario fails on b78bf57a too.
- **Symptom.** The unit ends, and systemd kills the announced successor before it saves. Under load this made
  `test_announced_process_succeeds_a_terminated_main_process` fail in 1 of 6 runs. Without Tocsin the scenario
  also failed in 1 of 2 runs, which was not traced.
- **Cause.** By reading, `ServiceRun::process_events` can handle that end before the relay has read the earlier message.
- **Fix.** None was attempted. The supervisor could relay pending notifications before it handles the end of the main process.
- **Expected failure.** The scenario `main_end_overtakes_announcement` in `tests/known_bugs`.
