# Open: a service that takes NOTIFY_SOCKET for a path does not start

- **Found by** a model tester at b78bf57a. A regression against 0.4.0.
- **Symptom.** A hand-written sender without the `@` case of sd_notify(3) fails under `tocsin exec`.
- **Cause.** `NotificationRelay` has an abstract address, and systemd's is a path.
- **Fix.** None was built. A path in `/tmp` or the runtime directory was considered: an AppArmor profile that permits only
  systemd's own path would probably deny it, and that was not tested.
- **Expected failure.** The scenario `abstract_notify_socket_fails_start` in `tests/known_bugs`.
