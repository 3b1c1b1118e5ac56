# A trigger leaves the log or the capture while the agent stalls (open)

- **Found by:** an independent model, at 0c3dafc4.
- **Symptom:** The agent is paused during an exploit, and other clients continue. Afterwards it raises no alert. For an exploit that runs a program it gives no warning either.
- **Cause:** Only the agent's query preserves the evidence. The proxy's log keeps 2,048 closed sessions and reports 1,024 answered ones. The kernel freezes the rings at a fault, but for 2 s.
  In enforce mode the gate closes within 3 s of the pause, which bounds the later traffic.
- **Considered, and not built:**
  - A freeze that lasts until the agent's query. The agent does not query after every fault or exec, so a service that has those by design would stay on the small spare ring.
  - A freeze that ends after some renewals of the lease instead of after 2 s. A host without a lease sends none, and the stalled process may be the observer.
  - A copy of the proxy's log when the supervisor marks an event in the shared flag. For a service that runs programs by design, that copy precedes the exploit.
- **Next:** The same rings lose an exploit beside 1,000 busy connections. One rule should replace both limits: keep input until the service has read it and the agent has acknowledged the events up to then.
- **Tests:** the expected failures `test_monitor_finds_a_trigger_that_leaves_the_log_while_the_agent_stalls` and `stalled_agent_loses_the_captured_trigger`.
