# A burst of benign writes failed after a file-write alert

- **Found by** a model tester of 0.7.0.
- **Symptom.** 172 to 541 of 900 simultaneous writes got EACCES.
- **Cause.** The 257th paused call of high risk failed without a review.
- **Fix.** Up to 4,096 calls with 4 MiB of arguments wait if they would otherwise fail. The first attempt had no limit of bytes, and failed the test of the tracer's memory. The bound remains, so that a flood of variants cannot pause processes without end.
- **Cost.** A flood of variants can keep that many threads paused.
- **Test.** `tests/call_policy/exec_gate_test.cpp`: `a_burst_of_calls_waits_for_its_review`.
