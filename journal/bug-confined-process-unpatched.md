# Open: a process that forbids executable mappings gets no check until it restarts

- **Found by:** a model's review of the manual and the journal at a488f1a.
- **Symptom:** The bug is uncovered, status warns, and all input is screened.
- **Cause:** The service's own seccomp filter also applies to the calls that map the checks.
- **Fix:** None. Two designs were examined, and neither was built. `PTRACE_O_SUSPEND_SECCOMP` needs `CAP_SYS_ADMIN`,
  which the packaged agent lacks, so it would pass the test only because that runs as root. Mapping the runtime and room
  for trampolines beside every module in advance would inject executable memory into each process that confines itself,
  such as every connection of sshd, on hosts that have no alert.
- **Test:** `test_covers_a_confined_process_without_a_restart` in `tests/system/test_execution_filter_derivation.py`, an
  expected failure.
