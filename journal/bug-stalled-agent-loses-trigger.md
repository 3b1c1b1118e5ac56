# A trigger leaves the log or the capture while the agent stalls

- **Found by:** an independent model, at 0c3dafc4.
- **Symptom:** The agent is paused during an exploit, and other clients continue. Afterwards it raises no alert. For an exploit that runs a program it gives no warning either.
- **Cause:** Only the agent's query preserved the evidence. The proxy's log keeps 2,048 closed sessions, and the kernel froze the rings for 2 s.
- **Fix:** The guard learns of an event without the agent, and keeps the sessions before it until the agent asks (`EventSessions`).
  - A crash freezes the rings without a time limit, and the kernel notifies the guard, which copies them after 0.5 s without a query. So a stalled guard loses nothing either.
  - The observer and the supervisor write the time of any other unusual event to memory that they share with the guard. It copies only once traffic has begun to displace that input, so a prompt agent causes no copy.
- **Rejected:** A freeze until the agent's query, because the agent does not ask after every fault. A copy at every exec, because a service that runs programs by design would displace the exploit's copy. Only the first call of a program counts.
- **Tests:** `KernelCapture.keeps_the_input_before_each_crash_until_a_late_query`, `keeps_the_input_before_a_crash_while_the_guard_stalls`, `test_monitor_finds_a_trigger_that_leaves_the_log_while_the_agent_stalls`,
  `test_trigger_that_leaves_the_capture_while_the_agent_stalls_gives_an_alert`.
- **Cost:** Up to three copies of the rings in the guard until the agent asks.
- **A second cause** showed in 2 of 51 runs of the last test: the effect monitor did not ask again after the pause. Its budget charged 20 times the wall time of a search, so by reading a pause within one delayed the next by over a minute. A search now counts for at most 0.1 s.
  That test no longer causes an effect just before the pause, because a query that the guard answers after the trigger also counts as that trigger's.
- **Left:** Windows; an exploit whose programs or directory the service has used before; more than three events in one stall.
