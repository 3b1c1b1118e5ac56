# Adoption left dependent units stopped

- **Found by** independent model testers at a488f1a (`adopt-stops-dependent-units`).
- **Symptom.** A unit with `Requires=` stayed inactive after `--apply`.
- **Cause.** A stop propagates, and a start does not.
- **Fix.** Adoption records the active units that the stop will end, and starts them, also after undoing itself. The
  manual's steps use `restart`.
- **Cost.** None.
- **Test.** `tests/system/test_supervised_units.py`: `test_adoption_starts_the_units_that_its_stop_has_ended`.
