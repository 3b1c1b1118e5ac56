# A daemon that checks its dropped capabilities got no replica

- **Found by:** a model tester at dc084b05.
- **Symptom:** The replica exited, because `setgroups` succeeded after the daemon had given up `CAP_SETGID`.
- **Cause:** The emulated credentials followed `PR_SET_KEEPCAPS`, but not `capset`.
- **Fix:** They follow `capset` too, once the group has changed.
- **Test:** `test_service_that_checks_its_dropped_capabilities_gets_a_filter` in
  `tests/system/test_replica_equivalence.py`.
