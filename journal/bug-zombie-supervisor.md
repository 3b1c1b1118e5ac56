# The agent accepted a service's child as a supervisor

- **Found by** independent model testers at a488f1a.
- **Symptom.** A child took the supervisor's name, connected and exited. Its parent got another service's settings.
- **Cause.** A zombie has `TracerPid` 0.
- **Fix.** The state is read after the tracer, and a process that has ended is refused.
- **Test.** `tests/system/test_local_access.py`: `test_agent_refuses_a_zombie_as_supervisor`.
