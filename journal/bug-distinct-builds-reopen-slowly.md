# Reopening took time in proportion to builds times bugs

- **Found by:** independent model testers at a488f1a (`distinct_builds_slow_reopening`).
- **Symptom:** 36 hosts with a build each needed 20 s after a restart.
- **Cause:** Each witness's claim for each bug was requested and relayed, although the alert was known. Stored claims
  also did not count as enforced after a restart.
- **Fix:** Once an unknown claim is answered with a known alert, the host compares the listed proofs instead. A closed
  service does not relay alerts that it has proved.
- **Cost:** More index nodes are fetched.
- **Test:** `OpeningRule.fleet_with_a_build_for_each_host_reopens_within_ten_seconds`.
