# The end of the main process overtook its `MAINPID=`

- **Found by:** a model tester at e51be3f.
- **Symptom:** The unit ended, and systemd killed the announced successor before it saved.
- **Cause:** `ServiceRun::process_events` could handle that end before the relay had read the earlier message.
- **Fix:** The supervisor relays pending notifications before it handles the end of the main process.
- **Test:** `test_announced_process_succeeds_a_terminated_main_process` now makes 60 handovers instead of one. It failed
  3 of 3 runs without the fix, and passed 6 of 6 with it.
