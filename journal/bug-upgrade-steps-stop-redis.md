# The upgrade steps left the Redis example failed

- **Found by:** an independent model tester at b78bf57.
- **Symptom:** Redis bound the guard's port.
- **Cause:** The new drop-in file needs the new `[[service]]` table, which the changelog demanded only for PostgreSQL.
- **Fix:** The step names Redis too.
- **Test:** None in the harness, because only the text changed. The tester ran the corrected step on real packages.
