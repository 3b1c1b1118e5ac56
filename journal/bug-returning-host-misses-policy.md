# A host that had missed the policy in force did not get it

- **Found by:** independent model testers at 96f2bbb9 (`returning_host_misses_policy_in_force`, `emptied_host_repeats_stage_delay`).
- **Symptom:** While a newer version was staged, a returning host stayed in observe mode. An emptied one repeated its stage's whole delay.
- **Cause:** Only the newest version was announced, and only `tocsin join` fetched the one in force.
- **Fix:** Announcements also name the version in force and the delay of the sender's stage. A host takes that version if its own delay is no longer, so a canary's version stays with the canaries.
  It does so only for a version that it has skipped, or in its first minute, so a hostile peer cannot hasten a roll-out on running hosts.
- **Cost:** 32 more bytes in an announcement. A hostile peer can end the delay of a signed version on a host that has just started.
- **Test:** `test_returning_host_takes_the_policy_in_force_but_not_the_canarys` and `test_emptied_host_does_not_repeat_the_delay_of_its_stage` in `tests/system/test_fleet_recovery.py`.
