# A store of 0.3.0 gives one bug two filter IDs

- **Found by:** independent model testers at a488f1a (`upgraded_store_splits_filter_id`).
- **Symptom:** A host with a store of 0.3.0 keeps that version's ID of a stack overflow. A host that proves the alert
  afresh gets another ID on the same build, throttles the honest peer, and misses a directive for the other ID. Both
  have the filter.
- **Cause:** Version 0.3.0 named the bug by the hijacked return. `identify_bug` keeps a known name, but a new host knows
  none.
- **Partial fix:** A differing claim no longer mutes its sender.
- **Open:** Two designs were examined, and neither was built. Adopting the name in the peer's claim would let a hostile
  peer choose a host's ID, and so hide it from directives. Storing every name with the filter, and matching claims and
  directives against all of them, needs a new field in the worker's report and in the stored filter.
- **Undone:** Proving all alerts again as for a new build gave equal IDs, but
  [retired true filters](bug-false-filter-survives-upgrade.md).
- **Test:** `test_new_host_gets_the_filter_ids_of_a_store_of_version_0_3_0` is expected to fail.
