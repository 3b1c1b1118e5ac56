# A daemon that inherits `SECBIT_NO_SETUID_FIXUP` gets no replica

- **Found by:** A model tester at 8f5dee58. A variant that 8f5dee58 misses. 0b26e6f7 fails too, at `PR_SET_SECUREBITS`. Version 0.4.0 was not run.
- **Symptom:** `setpriv --securebits +no_setuid_fixup` starts a daemon that changes its user and requires a capability. Its replicas exit, and it gets no filter (B8, F2). Status warns.
- **Cause:** `EmulatedCredentials::reset_capabilities_for_exec` (`src/sandbox/linux/confinement/syscall_emulation.cpp`) clears `keeps_capabilities`,
  which stands for both bits. The kernel clears only `SECBIT_KEEP_CAPS` at `execve`.
- **Fix:** That bit has its own flag, which an exec keeps.
- **Test:** `DaemonTest.only_no_setuid_fixup_outlasts_an_exec`.
