# The restart policy is lost after a revert or a refused reload, and breaks a oneshot unit

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** After `systemctl revert`, or with a full `/run`, a crashed unit stayed down. A unit that became `Type=oneshot` no longer loaded.
- **Cause.** The file was written only at an attachment, and its content was taken as proof that systemd had loaded it.
- **Fix.** Each second the loader asks systemd for the time of its last reload. After a change, or if a file is missing, it derives the files again. It repeats a failed reload.
- **Test.** `test_drop_in_file_follows_the_unit`, `test_refused_reload_of_systemd_is_repeated`.
- **Cost.** One call to systemd each second while a unit is enforced. The repair comes up to a second late, and a refused reload shows only in the loader's log.
