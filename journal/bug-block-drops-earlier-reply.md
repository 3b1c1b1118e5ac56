# A block aborted an earlier request

Found by independent model testers at a488f1a: `block_drops_earlier_reply`.

**Symptom.** A client lost the reply to a request that preceded a blocked frame.

**Cause.** The block did not wait for a request that had been forwarded without screening.

**Fix.** The service answers that request before the connection ends.

**Tests.** `lets_the_service_answer_an_unscreened_request_before_a_blocked_one`.
