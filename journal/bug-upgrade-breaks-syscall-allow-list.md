# A unit with a syscall allow-list of 0.4.0 fails after the upgrade

- **Found by** a model tester at 1a22977. A regression against 0.4.0.
- **Symptom.** Its start ended with SIGSYS.
- **Cause.** The launcher now calls `setsid` or `setpgid`, which the old drop-in file does not allow.
- **Fix.** A child tries each call first. With neither, the service stays in the supervisor's process group, as in
  0.4.0.
- **Limits.** A list without `@io-event`, `@process` and `@signal` needs the calls that `adopt` now adds.
- **Test.** `test_syscall_allow_list_of_version_0_4_0_suffices`.
