# A crash in a late plug-in sometimes gave no alert

- **Found by:** that test, on a loaded machine.
- **Symptom:** The crash counted as unexplained, and the host got no filter.
- **Cause:** The analysis requested the missing library and scheduled a retry. If the search ended before the new
  replicas came, it forgot the crash, and their arrival discarded the retry.
- **Fix:** While requested libraries are awaited, the crash is kept for the next detector. It is reported only if they
  never come.
- **Test:** `test_bug_in_a_plugin_behind_symlinks_is_proved`, which shows the race only on a loaded machine.
