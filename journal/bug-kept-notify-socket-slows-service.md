# An open notification socket slows the service

- **Found by** a model tester at 88ed9e58. A regression from ae11ea27.
- **Symptom.** 2,000 calls took 157 ms instead of 0.8 ms.
- **Cause.** After a translated `sendmsg`, the supervisor followed the thread's calls until the socket's close.
- **Fix.** The path of `bug-watchdog-thread-fails-sendmsg.md`. The cost remains where the translation does.
- **Test.** `test_open_notification_socket_causes_no_syscall_stops`.
