# Screening blocked on a stream that nobody had sent

Found by independent model testers at a488f1a: `body_screened_without_history`, `slow_history_blocks_body`, `second_upload_shed`, `long-session-gap-blocks-benign`.

**Symptom.** After an alert, benign requests and message bodies of long sessions were blocked or shed.

**Cause.** A hit counted as proof although the replica lacked a part of the session.

**Fix.** A hit after a gap, an erased history or a reopened connection does not block. An open session that outgrows the log keeps a bounded archive, which proves or refutes the hit.

**Cost.** Up to 64 MiB for each service. A variant behind a gap reaches the execution filter.

**Tests.** `serves_input_that_hits_only_because_of_a_gap`, `refutes_and_proves_hits_after_a_gap_with_the_archive`, `serves_a_body_that_would_hit_as_the_start_of_a_session`, `serves_a_session_whose_history_ends_a_replica`, `serves_input_that_hits_on_a_reopened_connection`.
