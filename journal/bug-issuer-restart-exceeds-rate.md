# A restarted issuer exceeded its rate

- **Found by:** independent model testers at 96f2bbb9 (`issuer_restart_exceeds_rate`).
- **Symptom:** The witnesses held its next revision back, and warned of a stolen key.
- **Cause:** The issuer's budget was full at each start, while the other hosts' budgets were not.
- **Fix:** The budget is part of the saved registry, on the issuer's run time.
- **Cost:** The time that the issuer is down does not refill its rate.
- **Test:** `test_restart_of_the_issuer_keeps_its_used_rate` in `tests/system/test_fleet_recovery.py`. The test of the witnesses' confirmation had used the bug to exceed the rate, and now deletes the registry.
