# A service that resumes with its stored listener can get no replica

- **Found by:** A model tester at 48b65cd6. A regression of 966efd5c; 0b26e6f7 holds. Version 0.4.0 was not run.
- **Symptom:** After `systemctl restart`, an exploit crashed the service and gave no filter (B8, F2), if the service
  read a file only when it had no listener, or took `LISTEN_FDS` without checking `LISTEN_PID`. Status showed `can_verify` as false.
  The same happened if a resumed start took 6 s and then read a file.
- **Cause:** A replica starts without stored descriptors, but `BuildRecorder` records the resumed start, with its files and its
  `LISTEN_FDS`. `ServiceRun::poll_restored_listeners` ends that recording after 5 s.
- **Fix:** A replica's environment has no `LISTEN_FDS`, `LISTEN_PID` or `LISTEN_FDNAMES`. If the store holds only listeners,
  the launcher restores none, so the service starts as its replicas do.
- **Open.** A service that stores state beside its listener still resumes. Its replicas lack a file that only its first start reads,
  or that a resumed start reads after 5 s. No fix was attempted for that. 966efd5c stays, because without it such a service loses its state.
- **Test:** `test_service_with_stored_descriptors_has_a_replica_after_a_restart` in `tests/system/test_unit_handover.py`.
  Its case `listener_state_and_file` is an expected failure.
