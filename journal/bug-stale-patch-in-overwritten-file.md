# A file that was overwritten in place got the old version's patch

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** After `cp FIXED LIBRARY`, each start died of SIGILL.
- **Cause.** A plan's code was a view of the mapped file, so the comparison before patching compared the new code with itself. It also skipped the bytes of each window.
- **Fix.** A plan owns a copy of its code, and each window must have the original bytes or a patch. A module whose size or change time differs is read and planned again. The cache of call sites has the change time too.
- **Cost.** One `fstat` for each open module at each load and each trap.
- **Test.** `tests/observer/linux/benign_runs_test.cpp`: `a_library_that_is_overwritten_in_place_is_planned_again`.
