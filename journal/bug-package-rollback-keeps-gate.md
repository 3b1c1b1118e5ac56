# A rollback of the package leaves an enforced unit closed

- **Found by** an independent model tester at 0c3dafc4, and for 0.6.0 by another during the work on 0.7.0.
- **Symptom.** After `dpkg -i` of 0.5.0 or 0.6.0 the unit hung, even after a removal, and after a reboot its assertion failed.
- **Cause.** `prerm` detached only for a removal. Earlier versions know neither these pins nor the drop-in file.
- **Fix.** `prerm` also detaches for a downgrade, and stops the loader and the guard, which the old agent's restart replaces. It cannot refuse instead: dpkg then runs the old package's `prerm`, which succeeds.
- **Test.** `test_rollback_leaves_no_gate_that_the_old_version_cannot_open`.
- **Cost.** Units run unprotected from `prerm` until the old agent has attached them. An RPM downgrade is not covered.
