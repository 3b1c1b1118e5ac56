# An unterminated variant passed screening

Found by an independent model tester.

**Symptom.** A variant that fires at the end of the stream restarted the service if it came in over 256 segments, or in one segment with an answered request. This was a regression of the fix for split requests.

**Cause.** Input that would hit at the end of the stream was held for at most one batch of frames. If the replica had answered a part of it, it was held for 100 ms, and that part was separated only at a line end.

**Fix.** Only bytes limit held input. An answered batch is halved until its harmless start has passed, and the rest waits. None of it skips screening.

**Limit.** Such input still passes to the execution filter if it exceeds 256 KiB, or if the reply needs all of it: a benign client may be waiting for that reply.

**Tests.** `blocks_an_unterminated_exploit_of_more_segments_than_a_batch_has`, `blocks_an_unterminated_exploit_that_follows_an_answered_request`, `serves_a_request_whose_start_follows_an_answered_one_and_would_hit`, `test_blocks_a_variant_that_arrives_byte_by_byte_and_fires_at_the_end[long]`.
