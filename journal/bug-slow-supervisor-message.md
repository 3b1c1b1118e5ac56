# A slow supervisor message blocked the agent

- **Found by** independent model testers at a488f1a.
- **Symptom.** 100 descriptors at intervals of 80 ms stopped the event loop for 8 s, and the lease lapsed.
- **Cause.** `receive_descriptor_message` waited for each batch of descriptors on the event loop.
- **Fix.** The agent reads a message only once all of it is queued. Short batches, and payload files that are not in
  memory, are refused.
- **Test.** `tests/system/test_local_access.py`: `test_agent_answers_while_a_supervisor_message_is_incomplete`.
