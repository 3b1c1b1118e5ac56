# Open: replicas cannot call `memfd_create`

- **Found by:** a model tester at b78bf57, as a lead.
- **Symptom:** A true alert is refuted if the service needs such a file before it reaches the bug.
- **Cause:** The policy omits the call, because no limit counts a memfd's pages.
- **Fix:** 69a9e2f5 allowed three files, and was undone. Another model tester showed that a service with a fallback then
  passes its probe, fails each later request in the screening replica, and so lets variants pass. A closed file cannot
  be subtracted, because a mapping or a socket may still hold it. Substituting an `O_TMPFILE` in the bounded scratch
  space (c40333cc) was undone too: it [filled that space](bug-cached_memory_files_disable_screening.md), and has
  [a size limit and no seals](bug-large_memory_file_hides_exploit.md).
- **Test:** `test_overflow_behind_a_memory_file_is_proved` is an expected failure.
