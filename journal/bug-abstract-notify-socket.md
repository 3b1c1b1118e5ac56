# A service that takes NOTIFY_SOCKET for a path does not start (partly open)

- **Found by** a model tester at b78bf57a. A regression against 0.4.0.
- **Symptom.** A hand-written sender without the `@` case of sd_notify(3) fails under `tocsin exec`.
- **Cause.** `NotificationRelay` has an abstract address, and systemd's is a path.
- **Fix.** The supervisor directs a `connect` or `sendto` with the untranslated address to the relay. Cost: a service with
  `NOTIFY_SOCKET` stops at these calls if their address has 33, 34 or 110 bytes, as that of another Unix socket may.
- **Test.** `test_service_may_take_the_notification_address_for_a_path`.
- **Second fix.** A seccomp filter cannot see the address of `sendmsg`. So the supervisor follows a task's calls from its
  creation of a Unix datagram socket until the first use, for at most 10,000 calls. If that use needs the translation, it
  follows them until the close. Cost: two stops for each such call. The same test covers it.
- **Third fix.** The address is a path where possible. See `bug-watchdog-thread-fails-sendmsg.md`, also for what stays open.
