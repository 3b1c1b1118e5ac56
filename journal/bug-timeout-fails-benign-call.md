# A timeout failed the service's own call

- **Found by** a model tester of 0.7.0 (the write), and a study of intermittent tests (the stall).
- **Symptom.** After a file-write alert, a unit that stopped while the agent was down got EACCES for its state file. A benign `execve` of a Go service was once refused after a stall; that this timeout caused it is a guess.
- **Cause.** A paused call of high risk failed after 10 s without an answer, whatever a review would have said.
- **Fix.** While the agent is connected, the query is repeated for up to 2 minutes. While it is away no input arrives, so a write that needs no explanation runs. A call that would run anyway stops pausing after 2 s of absence.
- **Cost.** A request that was delivered before the agent's exit, and whose normalised path is written after it, is not stopped.
- **Test.** `tests/system/test_filtered_processes.py`: `test_service_saves_its_state_without_the_agent`; `tests/call_policy/exec_gate_test.cpp`.
