# An operator's decision was lost, or moved to another bug

- **Found by:** independent model testers at a488f1a (`enablement_lost_on_rollback`, `disablement_moves_to_other_bug`,
  `disablement_lost_in_crash`).
- **Symptom:** A rollback undid `filter enable`, and the patch of a disabled bug disabled another one.
- **Cause:** A disablement was copied to whatever bug the old alert proved next, in a transaction of its own. An
  enablement changed one ID.
- **Fix:** `BugLineage` derives the IDs of one bug from the alert log, and a decision is written for all of them. A
  copy is saved with its filter, and needs evidence that the bug has only moved.
- **Hardened rebuild:** A stack protector changes both the function and the violation, so the filter was enforced again.
  Taking any change of type for a move also disabled an unknown bug behind a patched one. Now the worker reports that a
  hardening check gave the proof, and only that continues an unchecked stack overflow. An update that hardens and patches at
  once can still pass the disablement to a second bug, which its hardening check then stops.
- **Test:** `test_last_decision_holds_across_updates_and_rollbacks`, `test_patch_of_a_disabled_bug_disables_no_other`,
  `test_patch_of_a_disabled_bug_does_not_disable_an_unknown_one`, `test_disablement_follows_a_hardened_rebuild`.
