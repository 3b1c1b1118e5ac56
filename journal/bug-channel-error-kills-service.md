# An error on the supervisor's channel killed the service

- **Found by** independent model testers at a488f1a (`descriptor_shortage_kills_command_service`).
- **Symptom.** A 2 s shortage of descriptors in the agent lost Redis's unsaved writes.
- **Cause.** The agent took any error for the supervisor's death, and sent it SIGKILL.
- **Fix.** Every release of a supervisor takes the graceful path, and its replacement waits for it.
- **Cost.** The service still restarts. A hung supervisor is killed 30 s after `stop_timeout`, not 1 s.
- **Test.** `tests/system/test_supervision.py`: `test_service_saves_when_the_agent_cannot_receive_its_report`.
