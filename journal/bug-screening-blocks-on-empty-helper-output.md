# Screening blocked requests that need a helper's output

Found by an independent model tester.

**Symptom.** After a true alert, every benign request that passed the output of `uname` to the vulnerable function was blocked.

**Cause.** A replica skips such a program and gives it no output, so a length underflowed there.

**Fix.** If the live service has a check for every bug, the fresh replica gives skipped programs a line of output. A block then needs a hit both with and without it.

**Limit.** A request that also hits with that line is still blocked; listing the helper in `replica.files` avoids it. A variant that needs an empty output costs a restart.

**Tests.** `test_screening_blocks_behind_a_skipped_helper_only_what_its_output_cannot_prevent`.
