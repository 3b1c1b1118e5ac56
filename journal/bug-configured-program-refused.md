# Screening refused a program that a file in /etc names

- **Found by:** independent model testers at a488f1a (`etc-configured-program-refused`).
- **Symptom:** Every benign request was blocked.
- **Cause:** A replica's check read only seed files, while the live check read data files.
- **Fix:** Both read data files. In a replica, those on read-only mounts count.
- **Test:** `test_program_from_a_file_in_etc_still_runs` in `tests/system/test_check_accuracy.py`.
