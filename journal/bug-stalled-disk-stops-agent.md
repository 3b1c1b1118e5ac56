# A stalled disk stopped the agent

- **Found by:** an independent model tester.
- **Symptom:** The agent answered nothing and its gate closed.
- **Cause:** The event loop itself wrote `events.jsonl` and the log.
- **Fix:** Each has an `OutputQueue` with its own thread. A reply to a command and a log line wait for it for at most
  100 ms in one stall. Reads of the store are still synchronous.
- **Cost:** Two more threads for each agent. A killed agent can lose its last events.
- **Test:** `test_agent_protects_its_service_while_writes_to_its_logs_stall`.
