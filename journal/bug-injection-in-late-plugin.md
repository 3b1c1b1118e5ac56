# An injection that loaded its plug-in gave no alert

- **Found by** a model tester at 1a22977c.
- **Symptom.** The command ran on each host that had not loaded the plug-in yet.
- **Cause.** The search used replicas without the plug-in, and the next build's detector took over only crashes.
- **Fix.** It also takes over the last 16 exec calls of the last 10 s.
- **Test.** `test_injection_that_loads_its_plugin_is_proved` in `tests/system/test_proofs.py`.
