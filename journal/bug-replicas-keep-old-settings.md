# Replicas kept the environment and files of an earlier run

- **Found by:** independent model testers at a488f1a (`replicas-keep-old-environment`, `replicas-keep-old-etc-file`).
- **Symptom:** After a restart with other settings, exploits gave no alert.
- **Cause:** The pool of replicas did not follow changes outside the build ID.
- **Fix:** It is replaced whenever the replica specification differs.
- **Test:** `test_replicas_follow_new_seed_data_at_a_restart`.
