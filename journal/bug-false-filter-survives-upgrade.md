# Open: the filter of a false alert survives the upgrade

- **Found by:** a model's review at b78bf57.
- **Symptom:** A filter that 0.4.0 made from a false alert stays until the operator removes it, as docs/alerts.md
  describes.
- **Cause:** A refutation removes no filter of the running build.
- **Fix:** d84c0c78 put a version of the proof rules into the build ID, and was undone. A model tester showed that it
  silently retired a true filter, and ended directives whose filter ID changed. The replay of a false alert behind a
  helper is the same as that of a true one whose helper needs live data, so only the operator can tell them apart.
- **Test:** `test_upgrade_retires_the_filter_of_a_false_alert` is an expected failure.
