# A roster without a counted host opened every lease

Found by independent model testers at a488f1a: `roster-without-counted-hosts-never-closes`.

**Symptom.** A cut-off host served without the filter that it had missed.

**Cause.** The quorum of no witnesses is 0.

**Fix.** `roster sign` refuses such a roster, and status warns of one that is already in use. Counting hosts that are not installed would instead close the first hosts of a roll-out for good.

**Tests.** `test_roster_without_a_counted_host_is_refused`.
