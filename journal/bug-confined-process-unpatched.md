# Open: a process that forbids executable mappings gets no check until it restarts

- **Found by:** a model's review of the manual and the journal at a488f1a.
- **Symptom:** The bug is uncovered, status warns, and all input is screened.
- **Cause:** The service's own seccomp filter also applies to the calls that map the checks.
- **Fix:** None, and not attempted: the runtime and room for trampolines beside every module would have to be mapped in
  advance.
- **Test:** `test_covers_a_confined_process_without_a_restart` in `tests/system/test_execution_filter_derivation.py`, an
  expected failure.
