# The filter of a false alert survived the upgrade

- **Found by:** a model's review of the requirements for false alerts at b78bf57a.
- **Symptom:** A filter that 0.4.0 had made from a false alert still blocked and screened input after the upgrade.
- **Cause:** The alert of a covered filter was never checked again on the same build, and a refutation removed no filter
  of the running build.
- **Fix:** The build ID contains `kProofRulesVersion`, so the upgrade demotes every filter, and retires those whose
  alerts are now refuted. A new seed starts another check, but cannot retire a filter that the old seed has let this
  version prove.
- **Cost:** Each stored alert is checked once more. During a rolling upgrade the two versions count as two builds. A true
  alert that no longer replays, as after a change of password, also loses its input filter and screening.
- **Open:** A retired filter keeps its execution checks. Those of an overflow accept every correct run, but a
  critical-call check still refuses a program that a client may name by design, until `filter disable`. No rule can
  remove it: the replay of a false alert and that of a true one with an outdated password are both refused before the
  violation, in the same code, and removing the second one's checks lets a variant gain control
  (`bug-refutation-removes-checks.md`).
- **Test:** `test_upgrade_retires_the_filter_of_a_false_alert` in `tests/system/test_filter_storage.py`.
