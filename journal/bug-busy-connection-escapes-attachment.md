# A connection that was open at the adoption escaped the gate and the capture

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** A busy Redis served 6,625 requests in 3 s behind a closed gate, and after an alert other clients timed out. After `--undo` and a second adoption, 20 of 20 requests on an idle connection were served.
- **Cause.** The connection's role came from the selector of its address, which was missing or stale, and was cached. Each of its packets then cleared that selector.
- **Fix.** The role comes from the backlog that an accepted socket inherits, and no socket clears another's selector. An attachment enforces only once its queues and selectors exist. See [ownership](socket-ownership.md).
- **Test.** `KernelOwnership.holds_an_older_connection_after_a_second_attachment`, `KernelAttachmentCycle`.
- **Cost.** None known.
