# A change of the build lost the event `filter_saved`

- **Found by:** a model developer, with `lazy-dll-filter-not-loaded`.
- **Symptom:** A service that had loaded a library crashed and restarted without it. Its filter was saved and enforced,
  but the event log never said so.
- **Cause:** The acknowledgements of the store and the guard arrived for a build that was no longer loaded. When that
  build returned, its filters counted as reported.
- **Fix:** The catalog remembers the filters that it has yet to report, and waits for the guard again when their build returns.
- **Test:** `test_hosts_that_have_not_loaded_a_dll_get_its_filter_and_keep_it` checks the event, but does not force
  the race: it passed once without the fix. The script failed 2 of 2 runs before the fix, and holds with it.
