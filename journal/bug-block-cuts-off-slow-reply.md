# A block cut off a slow reply

Found by a model tester who reviewed the release code; it was a known issue.

**Symptom.** A client lost the reply to an earlier request if that took over 5 s, or followed another reply by over 0.2 s.

**Cause.** `ReplyDrain` knew only whether the last input had had any reply, and had one timeout for all evidence.

**Fix.** A reply that a replica has given is awaited until `hold_timeout`. `PendingReplies` counts requests against replies.

| Option | Result |
|---|---|
| Always wait until the service closes | Rejected by reading: each variant after a login would hold one of the service's workers for a minute. |
| Count lines without a limit | The same for 5 s, in every protocol whose requests have more lines than its replies. So the waits that come to nothing have a budget. |
| Compare with the size of the replica's replies | Not built: a replica without data gives shorter ones, and skipped input has none. |

**Tests.** `block_awaits_the_slow_reply_to_a_second_pipelined_request`, `block_awaits_a_very_slow_reply_that_a_replica_has_given`. Five tests had a replica that answers and a service that never does; they now agree.

**Open.** Two binary requests in one segment look like one without a framing, and a flood ends these waits.

**Cost.** A blocked connection stays until `hold_timeout` if only the replica answers its previous request.
