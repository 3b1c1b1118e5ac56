# `service adopt` refuses an idle socket-activated unit

- **Found by** an independent model tester during the work on 0.7.0.
- **Symptom.** It asked the operator to start the unit.
- **Cause.** Only templates were exempt from the need for a process.
- **Fix.** Every unit with a socket unit is.
- **Test.** `test_idle_activated_unit_is_adopted`.
- **Cost.** None known.
