# A new operator key skipped the check of removed hosts

Found by independent model testers at a488f1a: `key_replacement_skips_removal_check`.

**Symptom.** A roster removed 7 of 8 hosts without `--allow-removals`.

**Cause.** The check needed a saved roster that loads under the new key.

**Fix.** It uses the newest saved roster of any signer.

**Tests.** `test_new_operator_key_does_not_skip_the_check_of_removals`.
