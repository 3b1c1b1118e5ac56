# A unit inherits the alerts of the unrelated one whose table it replaces

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** nginx showed `not_reproduced` for an alert of Redis.
- **Cause.** A rename was recognised by `listen`, which is empty for every table with discovered ports.
- **Fix.** Such a table is recognised by its unit or cgroup.
- **Test.** `test_alerts_and_counters_stay_with_their_unit`.
- **Cost.** None known.
