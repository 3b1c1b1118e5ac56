# A variant after a long upload passed screening

Found by an independent model tester.

**Symptom.** Of six variants that followed a 1 MB upload, three restarted the service and none was blocked.

**Cause.** The shared replica hit, but the session's head and tail took the variant for the rest of the upload. The archive ran only after those had failed too.

**Fix.** A hit or crash that no head and tail explains runs the candidates' archives.

**Tests.** `blocks_with_the_archive_a_hit_that_the_head_and_tail_hide`.
