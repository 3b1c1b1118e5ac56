# Two instances of a service ran on one data directory

- **Found by** independent model testers at a488f1a (`rename_runs_two_instances`).
- **Symptom.** After a rename, the new Redis loaded its file while the old one was saving. An unreadable lock
  directory kept a service down for good (`wrong_owner_loses_events_silently --lock`).
- **Cause.** The lock was a directory named after the service, which a full disk also prevented.
- **Fix.** `InstanceLock` uses byte-range locks on the data directory itself. No service makes its first start while
  any supervisor is stopping. Windows waits for its background stops in the same way. A reload also applies
  `stop_timeout` without a restart, which used the old value.
- **Cost.** After a reload or a crash of the agent, the slowest stop delays the start of unrelated services. A data
  directory that is replaced while an orphaned service still stops is not covered.
- **Test.** `tests/system/test_supervision.py`: `test_renamed_service_waits_for_its_predecessor`,
  `test_reload_applies_a_longer_stop_timeout_without_a_restart`. The Windows change has no test of its own.
