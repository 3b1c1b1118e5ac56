# On Windows, every helper program failed in a replica

- **Found by:** a model tester at 1a22977c.
- **Symptom:** A benign request that copies a helper's output gave every host a filter, or was blocked after a true
  alert. An overflow behind a helper whose status is checked gave no alert.
- **Cause:** `CreateProcess` returned an error, and no proof or hit was repeated with another result.
- **Fix:** Once a replica is ready, the call succeeds without a process. It has the exit code and output that a skipped
  program has on Linux, so [the same tests of a proof](bug-substituted-results.md) apply.
- **Cost:** An exploit that needs `CreateProcess` itself to fail has no proof.
- **Test:** `test_correct_use_of_a_program_gives_no_alert[helper-output]`, `test_helper_hides_no_exploit_and_causes_no_block`.
