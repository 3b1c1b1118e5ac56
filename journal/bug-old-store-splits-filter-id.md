# A store of 0.3.0 gave one bug two filter IDs

- **Found by:** independent model testers at a488f1a (`upgraded_store_splits_filter_id`).
- **Symptom:** A host with a store of 0.3.0 kept that version's ID of a stack overflow. A host that proved the alert
  afresh got another ID on the same build, throttled the honest peer, and missed a directive for the other ID.
- **Cause:** Version 0.3.0 named the bug by the hijacked return. `identify_bug` keeps a known name, but a new host knows
  none.
- **Fix:** The build ID contains `kProofRulesVersion`. An upgraded host therefore proves its alerts again as for a new
  build, and names their bugs as a new host does. A local disablement follows the bug. A directive that names a changed
  ID must be issued again, as after an update that moves a bug.
- **Test:** `test_new_host_gets_the_filter_ids_of_a_store_of_version_0_3_0`. Its set-up had written the present
  version's build ID into the old store. It now writes the ID that the old versions compute, which was compared with a
  running 0.4.0, and waits for coverage. Its assertion is unchanged, and fails without the fix.
