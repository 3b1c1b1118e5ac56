# Two rosters with one version went unnoticed

- **Found by:** independent model testers at a488f1a (`same-version-rosters-diverge`).
- **Symptom:** The fleet's membership stayed split without a warning.
- **Cause:** Hosts compared only versions.
- **Fix:** A link's Hello carries a digest of the roster, and a mismatch gives a warning with the remedy. The hosts do
  not converge by themselves: both rosters are signed, and either choice could readmit a removed key.
- **Cost:** 16 bytes in each Hello, which 0.4.0 ignores.
- **Test:** `DatagramTest.warns_of_another_roster_with_the_same_version`.
