# A service that stored its listener beside its state lost the state

- **Found by** a model tester at 88ed9e58. Version 0.4.0 loses it too.
- **Symptom.** A service that resumes only if it gets both descriptors started empty after `systemctl restart`.
- **Cause.** The relay dropped the listener, because the next run has another private port (`bug-stored-listener-is-unreachable.md`).
- **Fix.** systemd stores a memory file that describes the listener. Before `execve` the launcher replaces it with a new socket, whose
  `bind` and `listen` are traced like the service's own. The start is recorded until the service waits on that socket, for at most 5 s.
- **Cost.** The new socket has only the options in `kCopiedOptions`, as they were when it was stored, and no attached program.
  A unit that forbids `memfd_create` still loses the listener. If the drop-in file is removed by hand, or Tocsin is rolled back,
  the unit needs a stop and a start: a restart would give the service the memory file.
- **Test.** `test_service_resumes_with_its_stored_listener_and_state` in `tests/system/test_unit_handover.py`.
