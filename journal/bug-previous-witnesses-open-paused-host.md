# A paused pilot host reopened on its former witnesses

- **Found by:** an independent model tester at b78bf57.
- **Symptom:** The hosts that a roster had added proved a bug during the pause. The pilot reopened alone, and a variant
  gained control. In 0.4.0 that was possible for two minutes after the roster change.
- **Cause:** Only a restart made the previous committee depend on another serving witness.
- **Fix:** So does a pause of a whole lease. Earlier hosts that keep running, but have never heard the added ones, still
  cannot tell a partition from their absence; status warns.
- **Retest:** Another model tester saw that the rule must also hold after the first quorum.
- **Cost:** If all earlier hosts pause together while the added ones are absent, they stay closed until those start or
  the roster marks them as not installed.
- **Test:** `test_previous_witnesses_do_not_reopen_a_host_after_its_pause`.
