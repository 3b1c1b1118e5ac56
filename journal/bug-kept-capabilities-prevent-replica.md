# A daemon that kept one capability and checked that `setgroups` fails got no replica

- **Found by** a model tester at dc084b05. A regression of 085a9381 against 0.4.0.
- **Symptom.** The replica exited during its start, so the host got no filter.
- **Cause.** The emulated `setgroups` always succeeded after `PR_SET_KEEPCAPS`.
- **Fix.** The emulated credentials hold the permitted and effective state of `CAP_SETGID`, which follows `capset`, changes
  of user and `execve`. `capget` reports it. This replaces the test for root's group, and grants no real capability.
- **Test.** `DaemonTest.groups_change_after_setuid_only_with_an_effective_cap_setgid`,
  `test_service_that_checks_its_dropped_capabilities_gets_a_filter`.
