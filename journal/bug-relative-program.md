# A relative program name gave a false alert

- **Found by** independent model testers at a488f1a.
- **Symptom.** `chdir` and `execl` of a validated name caused a filter.
- **Cause.** The working directory was ignored.
- **Fix.** A challenge must make the path absolute. That first left a one-byte name without random bits, so such a name is a slash once, and then random.
- **Test.** `Variants` for gatehouse covers the one-byte name. The false alert: `test_name_in_the_working_directory_is_no_violation` in `tests/system/test_proofs.py`.
