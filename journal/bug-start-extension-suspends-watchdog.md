# The extension of the start suspends the watchdog

- **Found by** an independent model tester at 257a65a.
- **Symptom.** `WatchdogSec=` and `TimeoutStartSec=` did not end a hung start of an adopted unit for 90 s.
- **Cause.** Every start sent `EXTEND_TIMEOUT_USEC=90000000`, which systemd applies to both timers.
- **Fix.** The extension is ten times the time spent waiting for the agent, at least 2 s and at most 90 s.
- **Test.** `test_hung_start_is_ended_by_the_timeouts_of_the_unit`.
