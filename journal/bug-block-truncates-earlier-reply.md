# A block destroyed the reply to an earlier request

Found by an independent model tester at 0c3dafc4.

**Symptom.** A client got 195,584 of the 2,000,012 bytes that its `LPOP` had removed.

**Cause.** The socket was destroyed 0 or 20 ms after the block, with its send queue.

**Fix.** `ReplyDrain` waits until the input is read, an expected reply has come and the output is acknowledged, for at most 5 s without progress. An end of stream in place of the exploit was rejected without a trial: some servers discard their output at it.

**Tests.** `resets_a_blocked_connection_only_after_the_earlier_reply`. Slow replies needed [another fix](bug-block-cuts-off-slow-reply.md).

**Cost.** An attacker's connection can stay open 5 s longer, or up to `hold_timeout` while it reads slowly. Two screening tests, whose service never replies, now await their resets together.
