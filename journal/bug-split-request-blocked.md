# A request in two segments was blocked

Found by independent model testers at a488f1a: `split-request-blocked`.

**Symptom.** A benign request was blocked if its header arrived before its body.

**Cause.** The replica got an end of the stream after the header, and the resulting hit counted as proof.

**Fix.** Such input is held, and screened again with what follows. Only the real end of the stream blocks it.

**Tests.** `holds_a_partial_request_that_would_hit_until_its_rest_arrives`, `blocks_a_held_partial_request_when_the_stream_ends`.
