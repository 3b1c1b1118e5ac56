# On Windows, the build ID omitted patterns and URLs

- **Found by:** independent model testers at a488f1a, by reading.
- **Symptom:** Services that behave differently had one build ID.
- **Cause:** Every argument with `\` or `:/` counted as a local path.
- **Fix:** Only an argument with a drive or a share does.
- **Cost:** A service with such an argument has a new build ID after the upgrade, so its alerts are checked again.
- **Test:** `ReplicaSpec.build_id_omits_only_absolute_paths`.
