# A daemon that keeps its capabilities through securebits gets no replica

- **Found by:** A model tester at 48b65cd6. A regression of 9d66eb26; 0b26e6f7 and 0.4.0 hold.
- **Symptom:** A daemon sets `SECBIT_KEEP_CAPS` or `SECBIT_NO_SETUID_FIXUP` without checking the result, changes its user, and requires
  a capability. Its replicas exit, and it gets no filter (B8, F2). Status warns.
- **Cause:** `emulate_credential_syscall` clears `permitted_mask` unless the task has called `PR_SET_KEEPCAPS`.
  `PR_SET_SECUREBITS` fails with `EPERM` in a replica.
- **Fix:** `PR_SET_SECUREBITS` of an emulated root succeeds, and either bit keeps the capabilities.
- **Test:** `DaemonTest.securebits_keep_the_capabilities_across_setuid`.
