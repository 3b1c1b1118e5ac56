# `fleet status` counted another bug's filter as protection

- **Found by:** a model reading the code.
- **Symptom:** A host of the same build with only another bug's filter showed as PROTECTED.
- **Cause:** The summary compared the numbers of filters.
- **Fix:** A self report lists 32 bits of each filter ID. Counts still decide for hosts of 0.4.0, and if the IDs exceed
  half of the report: about 55 filters in the smallest.
- **Test:** `test_host_with_only_the_filter_of_another_bug_is_exposed`.
