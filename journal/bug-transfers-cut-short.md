# Tracing cut blocking reads and writes short

- **Found by** independent model testers at a488f1a (`filter_cuts_blocking_transfers`).
- **Symptom.** An upload ended at 1,000 of 2,000 bytes when a filter was applied or a child exited.
- **Cause.** An interrupt or an ignored signal wakes a traced call, which returns its partial count.
- **Fix.** `TransferKeeper` has the task transfer the rest, and returns the total. A handled signal, an error or a
  timeout still ends the call.
- **Cost.** The rest of a vectored call uses `write`, `sendto` or `recvfrom`. A socket's timeout can start once more.
  `splice` and `sendmmsg` are not completed.
- **Test.** `tests/supervisor/lifecycle_test.cpp`: `only_a_handled_signal_shortens_a_blocking_transfer`.
