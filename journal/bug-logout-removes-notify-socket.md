# A logout of the unit's user deletes the notification socket

- **Found by** a model tester at 5ed593d4. A regression from 108f9e29.
- **Symptom.** After the last session of a `User=` with an ID above 999 ended, notifications failed and the watchdog killed the service.
- **Cause.** With `RemoveIPC=yes`, systemd-logind deletes that user's files in `/dev/shm`. Its `clean-ipc.c` exempts no name,
  type or mode. The translation for a deleted file misses `sendmsg` on an open socket, and non-dumpable processes.
- **Fix.** Such a user's socket is in `/var/tmp`. It has the sticky bit, so systemd-tmpfiles skips it. Cost: if that directory
  is read-only, as with `ProtectSystem=strict` without `PrivateTmp=`, the address is abstract, as before 108f9e29. See
  `bug-watchdog-thread-fails-sendmsg.md` and `bug-kept-notify-socket-slows-service.md` for senders that take it for a path.
- **Test.** `test_service_notifies_after_a_logout_of_its_user`.
- **Open,** by reading: both senders still fail if an operator deletes the file, or if systemd has a lower limit for system users.
