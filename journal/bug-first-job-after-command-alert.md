# After an alert of a whole command, the service's own job failed

Found by an independent model tester, and listed at 0c3dafc4. **Fixed for timers; open for other causes.**

**Cause.** In an interpreter every call has the functions of the proven one, and so a high risk. A review replayed only clients' sessions, and a call that none explained failed.

**Fix.** Before such a call fails, one more replay has no input, and lets a day pass. No client can have chosen a call that the replica then makes. Only that exact call is cleared.

**Cost.** One replay for each unexplained call of high risk.

**Still open.** A job that a signal starts, that is due after more than a day, or whose arguments need live data or hold the date.

| Not built | Reason |
|---|---|
| Allow a call whose program no retained session names | A client can store a command, or have it run after its session has left the log. The test's queued command is one. |
| Allow a call that is a literal of the service | A protocol's keyword, such as `shutdown`, is a literal and a program. |

**Tests.** `test_hourly_job_runs_and_a_queued_command_fails`. Expected failure: `test_first_job_after_an_alert_of_a_whole_command_runs`, whose job a signal starts.
