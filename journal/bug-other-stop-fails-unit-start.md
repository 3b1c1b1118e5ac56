# Another service's stop fails a unit's start

- **Found by** a model tester at 1a22977. A regression against 0.4.0.
- **Symptom.** A unit that restarted while a `command` service was saving timed out, and stayed failed.
- **Cause.** The supervisor extended `TimeoutStartSec=` while it waited for the agent, but not for a predecessor.
- **Fix.** It extends it during both waits.
- **Test.** `test_start_does_not_time_out_while_another_service_stops`.
