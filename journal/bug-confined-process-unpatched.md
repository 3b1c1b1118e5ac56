# Open: a process that forbids executable mappings gets no check until it restarts

- **Found by:** a model's review of the manual and the journal at a488f1a.
- **Symptom:** The bug is uncovered, status warns, and all input is screened.
- **Cause:** The service's own seccomp filter also applies to the calls that map the checks.
- **Attempt:** The supervisor set `PTRACE_O_SUSPEND_SECCOMP` around each forbidden call. The test passed as root, and failed
  without `CAP_SYS_ADMIN`, which the packaged agent lacks. The attempt was removed.
- **Fix:** None. A second design was not built. Mapping the runtime and room
  for trampolines beside every module in advance would inject executable memory into each process that confines itself,
  such as every connection of sshd, on hosts that have no alert.
- **Test:** `test_covers_a_confined_process_without_a_restart` in `tests/system/test_execution_filter_derivation.py`, an
  expected failure.
- **Its occasional pass** is a race with the restart after the crash: a process that gets the checks before it confines
  itself is covered. Status said covered in 0 of 20 plain runs, and in 3 of 20 after three earlier kills of the service.
  In all three, a variant sent to the private port hit the live check, so status was right.
