# A service that stores its listener beside its state loses the state (open)

- **Found by** a model tester at 88ed9e58. Version 0.4.0 loses it too.
- **Symptom.** A service that resumes only if it gets both descriptors starts empty after `systemctl restart`.
- **Cause.** The relay drops the listener, because the next run has another private port (`bug-stored-listener-is-unreachable.md`).
- **Test.** `stored_listener_shifts_stored_state`, an expected failure.
- **No attempt yet.** The next supervisor would have to take over the stored socket's port and addresses, and recognise a start
  without `bind` and `listen`. systemd's copy would also keep the listener open, and so hide its close from the supervisor.
