# A downgrade stopped the agent of a joined host

- **Found by:** an independent model tester at 14498a48.
- **Symptom:** 0.6.0 refused `dynamic_address`, and warned of the first roster's format.
- **Cause:** `join` writes both, and nothing converted them.
- **Fix:** `prerm` comments out that key and `follow_policy`, and exports the current roster over the first. `postinst` restores the keys.
- **Test:** `test_joined_host_runs_after_a_rollback_and_the_next_upgrade`
- **Cost and limits:** Only the Debian package and its default paths are converted.
