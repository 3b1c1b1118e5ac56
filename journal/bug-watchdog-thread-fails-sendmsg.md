# A second thread's `sendmsg` notification fails

- **Found by** a model tester at 88ed9e58. A regression against 0.4.0.
- **Symptom.** `READY=1` arrived and `WATCHDOG=1` did not, so systemd killed a service that takes `NOTIFY_SOCKET` for a path.
- **Cause.** The address was abstract, and was translated only for the thread that had created the socket.
- **Fix.** The relay binds a path in `/dev/shm`, which needs no translation. The translation remains for a chroot, a security
  profile, a deleted file and an unwritable `/dev/shm`, where correct senders would otherwise fail. Cost: a killed supervisor
  leaves its file until a later start by that user.
- **Tests.** `test_thread_notifies_through_the_socket_of_another_thread` and the rest of `test_unit_notifications.py`.
  No test has an AppArmor or SELinux profile.
- **Second fix.** Where the translation is needed, it covered only the creating thread. A thread that starts while the creating one is followed
  is now followed too, for its first 1,000 calls or, once it has sent, until it closes the socket. Cost: those calls stop.
  `test_second_thread_notifies_from_a_chroot[later_thread]` shows it.
- **Open.** There, the `sendmsg` of a thread that is older than the socket, or that first sends after more calls, still fails. Covering it
  would stop every call of every thread. `test_second_thread_notifies_from_a_chroot[earlier_thread]` is an expected failure.
