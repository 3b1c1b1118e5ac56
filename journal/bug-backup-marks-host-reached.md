# Another host's backup marked a host as reached

- **Found by:** an independent model tester.
- **Symptom:** `fleet status` listed a host that no exploit had reached.
- **Cause:** The file `incidents` did not name its host.
- **Fix:** It has the host's name and key, and is discarded if both differ.
- **Test:** `test_backup_of_a_reached_host_does_not_mark_another_as_reached`.
