# `--undo` and `discover` do not recognise an alias of a unit

- **Found by** an independent model tester at 0c3dafc4, and for a policy by another during the work on 0.7.0.
- **Symptom.** `--undo` printed "runs without Tocsin" while the unit stayed enforced.
- **Cause.** The argument was resolved, and the tables were not.
- **Fix.** The commands resolve both through the loader, and also compare a table's `cgroup`.
- **Test.** `test_adopt_recognises_another_name_of_the_unit`.
- **Cost.** None known.
