# A restart into a vulnerable build serves before the known alerts are checked

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** A host that had refuted an alert on a patched build was rolled back. The alert's own bytes hijacked it at once, and over UDP 125 times in 15 s.
- **Cause.** Without a filter the kernel passed all input, and nothing closed the gate until the observer had recorded the new build.
- **Fix.** The kernel records each start, and holds input while the latest one is newer than the one that the agent has checked. See `unchecked-starts.md`.
- **Test.** `test_rollback_waits_for_a_refuted_alert`, `test_socket_unit_queues_no_input_for_the_next_run`, `test_reload_command_that_replaces_the_daemon_is_a_start`.
- **Cost.** After any alert, also a forged one, a restart needs the observer and the agent, and each packet costs one more array look-up.
