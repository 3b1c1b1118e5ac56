# A divided or pipelined login hid a variant from screening

Found by a model tester at b314f41.

**Symptom.** Four of four variants restarted the service if their login began in another request's segment and ended in the next.

**Cause.** `LoginTranslator` looked for an incomplete login only at the start of a segment. It also took digits at the end of HTTP headers for a missing `Content-Length`.

**Fix.** It separates whole requests from the rest of a segment, and examines that rest again with the next segment.

**Limit.** A binary login must still arrive in one segment.

**Test.** `LoginTranslator.replaces_a_login_between_other_requests_for_every_segmentation`.
