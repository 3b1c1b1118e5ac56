# One hostile peer caused the warning of a cloned key

- **Found by:** an independent model tester.
- **Symptom:** Status told the operator of an honest host to replace its key.
- **Cause:** One peer's report was believed.
- **Fix:** The warning needs more reports than working links, and counts only peers that this host has dialled.
- **Test:** `minority_of_peers_causes_no_warning_of_a_cloned_key`.
